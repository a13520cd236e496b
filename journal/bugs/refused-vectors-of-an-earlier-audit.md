# 28 refused vectors of an earlier audit were not all explained

**Closed.** The audit's own client caused such refusals, and has been mended. No fault of the HSS was found.

**Found by.** The audit, as [checking-under-load.md](../checking-under-load.md) records.

**How it showed.** Cards refused 28 vectors. The five that were read were the hot subscriber's, at one moment, as a site's agents came back. The record was not kept, so the other 23 cannot be read.

**Cause.** The hot MME used whichever agent came first in its list. When the first came back, the MME changed to it while the second's answers were 1.3 s late. It gave the card the newer vectors first, on the same IND.

**Evidence.** Three runs of `audit lab --seed 2 --agents separate --scale 0.5` on release 0.7.0, on three crowded cores. "Old client" is today's audit with that mend undone.
The staged fault kills a site's first agent, delays the second's answers by 1.3 s, and starts the first again.

| Run | Client | Vectors given to cards | Refused without an excuse |
|---|---|---|---|
| The campaign again: `--seconds 1080 --load 2000`, 23 marked faults | Old | 196,664 | 0 |
| The staged fault, twice | Old | 23,776 | 38 and 46 |
| The staged fault, twice | Mended | 27,855 | 0 |

All 84 were the hot subscriber's, each fault's were asked for within two seconds, and on each connection the SEQs rose. So one such moment gives refusals of that kind and number.
The campaign alone does not repeat it: it had a fifteenth of the earlier load, and the kinds of fault have changed since.

**Test.** The audit fails on any refused vector that the manual does not explain.
