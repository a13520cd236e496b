# Memory that comes back

Release 0.9.1 [buries nobody](bugs/graves-forget.md): graves made five bugs, to save 137 bytes for each deleted IMSI.

## Problem

A deleted subscriber kept its row in every table. In a stress test, 315,000 SIMs that were added and deleted took the tables from 23 to 85 MB: 197 bytes each, of which 23 were a new number's. A node that had stood in for another kept that memory until its next start.

## What an IMSI must leave behind

| Option | Bytes | Why not |
|---|---|---|
| Nothing, and one floor for the partition, above which every new subscriber starts | 0 | A new subscriber starts at the floor and is deleted 17 windows above it. So the floor creeps by 278,528 in each generation, and passes Δ after 964. From then on every fresh SIM refuses its first vector. One imported counter would do that at once. |
| A Bloom filter, and a fixed floor for whoever it may hold | About 2 | It does not creep. But the feed promises each deletion to a cursor of any age, and a backup holds each deleted IMSI's SEQ, also for a cluster with other partitions. Both need the IMSIs. |
| **A grave: the IMSI, its offset, version and last write** | 24, and 7 of index | Chosen. No promise about SQNs, ETags, late writes, the feed or backups changes. |

So memory is level for IMSIs that return, and **not level** for ever new ones. The filter is the next step if that matters: it would need cursors that expire, and a new kind of piece in backups.

A number's claim is not freed either. That takes the two partitions' protocol of a takeover, and a version that cannot come back. Numbers come from a finite range and are given again.

## Traps

- **A lane's counter.** It goes by row, and is the site's own. Clearing it as the burial is applied fails twice: a lane that gets a whole state misses the entry, and a replica that is reloaded from its disk applies the entry again, when the counter is the next subscriber's. So nothing clears it. A counter beyond the window is ignored, and one within it only skips some SEQs.
- **A return.** A new life began one window up, and the counter in the same row covered a lane that was ahead of the log. In another row it begins above the ceiling.
- **A scan.** With rows first and graves after, an IMSI that returned into a row which the scan had passed was missed, and with it its SEQ. The other order missed a burial. So an IMSI is listed at its grave for good. One that is first buried during a scan may be listed twice, which a restore takes as it does a repeated row.
- **A migration.** A range's release and its Reset visit tombstones. They first give the graves of that range their rows back.
- **Held vectors.** The simulator found this one: the lanes forget which MME has which IND, so a vector that was held through four minutes of deletion can be spoiled. We let that cost one resynchronisation, and the checker excuses just that.
  Keeping the log's 9 bytes of INDs in the grave is not enough. The lane's new row still names the former subscriber's MMEs, so the lane must replace that row as the IMSI returns.
  It misses that entry if it takes a whole state, or replays it after a crash, just as with its counter. So a lane would have to store which returns it has seen. That is not built.

Each part clears its own tables. `GravesTest` plays random commands on a partition that buries and one that does not, so it fails for a table that is forgotten.

## Giving memory back

Pages are pooled by size within chunks of 32 MiB. We count what is in use of each huge page, and discard one that has been empty for 20 s. Smaller pieces would split huge pages, and the kernel would fill them again. A rebuild allocates a partition's pages side by side, so little stays behind.

## Measured

On shared cores, in labs of three sites with one shard a node.

| 100,000 subscribers; 600 new IMSIs a second are added and deleted, with 50,000 numbers in turn | Minute 0 | 2 | 4 | 5 | 9 | 14 |
|---|---|---|---|---|---|---|
| IMSIs so far, thousands | 0 | 72 | 144 | 174 | 324 | 504 |
| `hss_shard_table_bytes`, MB | 21.2 | 33.9 | 45.5 | 47.6 | 52.2 | 57.7 |

That is 168 bytes for each until the first burials, and 31 from minute 5 on. No call failed. No run has lasted hours.

| A node of 750,000 subscribers takes its sibling's, and gives them back | Before | Standing in | 25 s after |
|---|---|---|---|
| `hss_shard_held_bytes`, MiB | 126 | 258 | 126 |
| Resident, MiB | 1,116 | 1,249 | 1,124 |

## Every byte at 40 million

From `/proc/PID/smaps` of nodes with four shards: 19 s after a start, and a minute into a heavy load beside a dead site. The tables' rows are computed, and their sum is measured.

| Bytes a subscriber | At the start | Under load |
|---|---|---|
| The subscriber's row | 102 | 102 |
| The lane's | 26 | 26 |
| The last visit | 16 | 16 |
| The number | 16 | 16 |
| The log's copy of the INDs | 9 | 9 |
| The last write | 8 | 8 |
| Two indexes, and part-filled pages | 14 | 14 |
| Pages that checkpoints have copied, and notices | 0 | 10 |
| The heap | 14 | 25 |
| Other memory of the JVM and the C library | 5 | 15 |
| Mapped files | 1 | 1 |
| **In all** | **211** | **243** |

The goal of 200 is missed. The tables alone take 191, so it needs narrower rows, and none of those is cheap: each holds a field that a promise or a feature rests on.
The largest are the three remembered ULRs (24), the INDs of the half that is not in use (10), and the last visit, which only customer care and the feed read (16).
