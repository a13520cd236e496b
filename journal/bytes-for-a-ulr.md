# Bytes for a ULR

## Problem

A profile of 0.6.0 gave 821 bytes logged at three sites for a ULR, and 563 sent between them. The goals were 450 and 400. Nothing counted the second, and the first had no recipe.

## Measuring

`experiments/ulr-bytes/run` takes the log's own counter, and the kernel's count on the lab's connections between sites, so it works for any release. With a million subscribers and 50,000 ULRs a second:

| Run, alternately | 0.6.0: logged | sent | Now: logged | sent |
|---|---|---|---|---|
| 1 | 423 | 560 | 334 | 332 |
| 2 | 427 | 572 | 342 | 340 |
| 3 | 428 | 579 | 342 | 340 |

The 563 came back, and **the 821 did not**. 0.6.0 writes a byte of checkpoint for each byte of log, which makes about 850, so we take it that 821 had the checkpoints in it. By that measure the goal is missed, and by more than before:
to shorten a start, a checkpoint now comes when the log is a third of the state, which is three bytes for each byte of log, or about 1,370 in all. Reaching 450 would take a log three times the state, and a start that replays it.
Those totals follow from the rule, and were not measured. `write_bytes` in `/proc` was no help: it gave 6,400 a ULR for 0.6.0, presumably because each small flush dirties a large page.

## Where the bytes were

A ULR is 4.7 messages: two appends, two acknowledgements, and a forward two times in three. At this rate a partition has about one ULR in a batch, and the entries that end cancels add about 30%.
The gains below are counted from the layouts; only their sum was measured.

| Change | Logged | Sent |
|---|---|---|
| An envelope (sites, two generations, term: 26 bytes) is left out when it equals the partition's last on the link | | 158 |
| Horizons as three 24-bit distances, 18 bytes for 25 | 27 | 24 |
| The term before an append, as its difference from the first entry's | | 18 |
| Indexes in the log's records as variable-length numbers | 35 | |
| A settlement's two counts, likewise | 5 | 5 |

A hash of the generations would have needed no state. But a replica learns of a new generation, and of being superseded, from those very fields, so a mismatch would have needed a new exchange.
Remembering the last envelope changes nothing that Raft sees. It costs 32 bytes for each partition and direction of a link, and needs a link to keep order.

A distance of over four million entries is kept in steps of 1,024, rounded to the lower index, which is the safe side for all three.

Not done: an entry's 21 bytes of header could be about 12 and its frame 1 or 2 for 4, but an entry could then no longer be completed in place. Gathering the ends of cancels for longer would keep more ULRs waiting.
