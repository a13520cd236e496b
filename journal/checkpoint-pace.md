# The pace of checkpoints in a surge

## Problem

A log of a third of the state [keeps a start short](return.md), but each byte of it then costs three of checkpoints. At seven times the peak a node logs 23 MB a second.
With 40 million subscribers at eight times, the snapshots' threads took 16 to 22% of a core, out of four that had nothing to spare.

## Options

| Option | Verdict |
|---|---|
| A log as long as the state, always | Every start would replay three times as much, and a start already misses its 10 s. |
| A length that follows the recent rate | When the rate falls, the log is suddenly too long. The checkpoints would hurry, and a returning site would wait for them. |
| Counting only part of a surge's bytes | A start counts them all, with the same result. |
| **A limit on the checkpoints' speed, until the log is as long as the state** | Chosen. It keeps nothing that a start would lose. |

Only the last was built. The limit is 8 MB a second for a shard, which is just what the storm needs on four. So up to the storm the log is about as short as before. After a surge the checkpoints go on until it is again.

An import is exempt, since we expect new rows to replay more slowly than registrations, and a restart often follows one. A shard tells an import by the growth of its state.

[Later](flat-store.md#checkpoints-in-a-long-surge) the limit was doubled for the storm, and made to rise with the log in a long surge.

## The gain

One run had 40 million subscribers at eight times the peak, 4 cores a site, a site dead and 0.1% stolen. [Each second](tail.md#switching-within-a-run) had the limit on or off, at random.

| Without the limit | Change |
|---|---|
| AIR p50 | +30 ± 5% |
| A ULR's median wait beyond the round trip | +21 ± 4% |
| An attach's at p99 | +37 ± 14% |

That overstates the gain by up to two. The seconds without the limit had a backlog, so they wrote throughout, where the old checkpoints wrote half of the time.
In whole runs at that rate, the snapshots' threads fell to 7 to 11% of a core.

## The price

A surge that lasts for many minutes can triple the log, to about 7 GB. After ten minutes at eight times, a site had 13.9 GiB on disk, against 9.0 at five times before. A start in or soon after it replays that much. We did not time one.

At [8 CPU seconds a GB](return.md#a-restart-of-17-s), it would add about 9 s on four cores. That trace also showed that the import's exemption was too weak, and made the usual log a fifth of the state. The storm now runs at the limit.
An import is now told by its new subscribers, since a table that doubles in a surge must not hurry the checkpoints.
