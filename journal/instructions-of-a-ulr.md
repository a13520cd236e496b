# The instructions of a ULR

## Problem

In the comeback an attach took 15.2 µs, and 5.1 of them went to the shards' work on its ULR: calls, Raft, fetching rows and applying, at both sites.
We set out to cut that by a third. **We cut about a tenth.** The ULR's rules lost a quarter, and the rest hardly moved.

## How we measured

The machine was a shared AMD EPYC whose host has small pages. A request's cost in one rig swung between 2.0 and 3.3 µs within the hour, so only figures from one run are compared.

| Way | What it gives |
|---|---|
| `experiments/applying/count.py` single-steps the thread | Exact instructions for each compiled method, over some 60 ULRs |
| `experiments/shard-cost` with 24 partitions, a million subscribers, and 80 AIRs, 55 ULRs and 8 SRRs a millisecond | The ratio of two builds' times, vectors included. Two copies of one build differed by 0.7%, and we trust it to about 3%. |
| A comeback of 10 million phones on one core a site, with the old build at one site and the new at the other | Each part's samples, in 15 s |

## What we had wrong

We took the ULR's cost for misses in its partition's objects. But with one partition and 4,000 rows, all in the cache, applying one still took 400 to 700 ns.
It was 3,700 instructions, some 330 of them because that rig reuses its rows so soon, and a loop of plain additions ran at under two a cycle. A ULR reads or writes its row about fifty times, and each time took 15 to 20 instructions:
the compiler had put the search for the row's page inside every accessor. That also made the accessors too large to be inlined under [our limits](slow-nodes.md).

## What was kept

| Part of the comeback, in samples | Old at b, new at c | Old at c, new at b |
|---|---|---|
| The ULR's rules | 942 and 689 | 958 and 763 |
| Fetching rows ahead | 946 and 903 | 932 and 934 |
| The rest of applying | 1,123 and 1,126 | 1,227 and 1,136 |
| Calls, proposing, Raft's messages and timers | 1,647 and 1,782 | 1,752 and 1,737 |
| All of these | 4,658 and 4,500 | 4,869 and 4,570 |
| Vectors, which did not change | 831 and 887 | 803 and 842 |

Measured against the vectors, that is 9% and 10% less. The first run had a stall, in which connections were lost; we did not trace it. In `shard-cost` the old build took 1.09 and 1.10 times as long as the new in two runs.

We took single changes out of the final code, or else added them in turn:

| Change | Instructions | Time without it, in `shard-cost` |
|---|---|---|
| The launcher keeps a row's slow path from being inlined | 3,700 to 3,130 a ULR, with the next line and smaller trims | 1.03 |
| A write to the last row asks no view again, rows are counted once, and loops over three keys are unrolled | | 0.99, with the guesses and the bits below |
| A batch of ULRs reads its partition's arrays of MMEs through first | 30 more | 1.03 |
| Entries and tickets are fetched where they are read, and only our own tickets. `Prefetch` is gone. | About 210 to 50 an entry | 1.01 |
| A settlement has a plain array, and looks at a plain copy once | 340 a cancel before | 1.00 |
| The lookahead's guesses are the thread's, 256 instead of 16 for each index, and it keeps simpler lists | About the same | 0.98 |
| A bit for each bucket of notices; an ending alert's subscriber is fetched ahead; a ULA and a cancel are written with fewer calls | | Not measured alone |

So only the first and the third are shown to save time by themselves, and barely. No byte of an entry, a row or a snapshot has changed, and 30 seeds of the simulator gave the same counts before and after.

The bug fixes since 0.9.0 added a few tests of flags and levels to this way. We did not time them apart.

## What lost

`experiments/applying/runs-and-warming.patch` has the first two.

| Idea | Result |
|---|---|
| Serving 256 to 1,024 calls at once, sorted by partition and kind | 0.98 to 1.03 in `shard-cost`. In a comeback, proposing took a fifth less, but reading the calls took half as much again, since their places no longer stay in the first-level cache. |
| Reading the 59 objects that a partition's ULRs use in one short loop, before each batch | 1.01 |
| Applying 64 entries of a partition at once instead of 32 | 1.03 |
| The compiler's own limits on inlining | Some 400 instructions less a ULR. In a comeback the compiler then took 30% of the core instead of 9%. |

## What stands in the way

- **Fetching rows is a fifth of this layer, and at its floor.** An attach touches 11 cold pages: a slot, a row and a row beside it for the AIR and at each site for the ULR, and a row of INDs at each site. Each takes 40 to 55 ns here, however it is overlapped.
  Putting a visit on its row's page would save two of them, which we put at 2% of the layer. We did not build it.
- **A ULR is still about 2,600 instructions at each site**, in some twenty calls. An access to the row takes 13, since its rules name the row by a number and share their accessors with all other entries.
  A second set of rules over a row's address might halve that, but each rule is to be written once.
- **The rest is flat.** In the last profile, no other method had over 3% of the layer. Timers are 5%, in cold code that runs every 30 ms.
