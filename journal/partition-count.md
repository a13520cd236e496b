# How many partitions a new cluster has

## Problem

With 256 partitions on four shards, a thread misses the cache for each of 64 partitions in every turn. [A shared log would not help much](log-unit.md), but fewer partitions do.
The count is fixed for a cluster's life, and must still serve four nodes of 8 shards a site.

## Options

The gains are from [the rig](log-unit.md#the-roofline), and that of 96 is interpolated. We did not alternate 96 with 256 at full size.

| Partitions | Gain on four shards, µs a request | The fullest shard over the mean, with 24 and 32 shards | Subscribers in each, of 40 million |
|---|---|---|---|
| 256 | | 1.03, 1 | 156,000 |
| 128 | 0.5 | 1.13, 1 | 313,000 |
| **96** | About 0.65 | 1, 1 | 417,000 |
| 64 | 0.8 | 1.13, 1 | 625,000 |

96 divides evenly among one to four nodes of 4 or 8 shards, so also when one of four is lost. It also keeps a partition under the 500,000 rows whose INDs a lane can hand over.

A cluster file without the setting still means 256, since existing clusters depend on that. The example file and the lab have 96.

## What depended on 256

We expected to change one number.

| Sized for one partition | With 96 | Change |
|---|---|---|
| The entries kept for an absent site | In the storm, it would need whole states after 21 s away, in place of 56. | Scaled by `Tuning.ofPartitions`, up to four times |
| The entries under way | Three eighths as many | The same |
| A sweep's step | A changed profile would spread at 3,800 phones a second, in place of 10,000. | The owner submits three steps at once, so an entry keeps its meaning. |
| The change feed's ring | It holds three eighths as many events. | None |
| The indexes, which were powers of two | 417,000 rows are just past a doubling: 20 bytes a subscriber in place of 13. | A large index has any number of pages. |

We found the last only in a node's memory. An index is now 5/8 full after a start, and half full after it has grown. The tables of 40 million subscribers fell from 7,542 to 7,265 MB.
It grows by half in place of doubling, so by arithmetic an import rehashes half as many rows again. That was not timed.
