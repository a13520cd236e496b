# One sync for a node's batches

## Problem

Each shard closed a batch every 1 to 2 ms, and each batch cost two syncs: its own, and [the receipt's](bugs/damaged-log-end-passes-for-a-torn-write.md).
The disk threads run on the shards' cores, so their time and their wake-ups lengthen every queue.

## Telling damage from a tear with one sync

| Option | Verdict |
|---|---|
| A receipt that follows behind | Damage to the last batches passes for a tear again. |
| A second copy of the batch in the same file | One sync, but twice the bytes. Zeros over both copies pass for a tear. |
| **Sectors that check themselves, in space that is already written** | Chosen. A tear leaves sound sectors of the last lap. Zeros, flipped bits and a short file leave none. It takes 4% more bytes. |

It rests on what the receipt already assumed, that a disk writes a sector whole. A disk that does not is called damaged, which is the safe mistake.

The price is one case that the receipt caught. If a disk confirms the very last flush before a power cut, and later gives back exactly what those sectors had before, that reads as a tear.
No design with one sync can catch that for the whole write. A second copy would catch it for a part. A later flush or a drain ends the doubt, within 0.1 s.

## One write for all shards

| Option | Verdict |
|---|---|
| One true log | Each byte is written once. But batch numbers, truncation, the witness, files aside and damage would all be the node's, the slowest shard would hold every shard's log, and level 8 would need today's code beside it. |
| **A spool in front of the shards' own segments** | Chosen. Each byte is written twice, the second time in large writes. A start first puts the spool's frames where they belong, and from there on nothing has changed. |

Three choices keep it small:

- **The spool holds the segment's own sealed frames**, with their offsets. So it needs no key, a start can repeat its work, and no nonce meets two texts.
- **Nothing waits for it.** A batch that finds no spool or no room takes level 8's way. That one rule covers the upgrade, a full disk, a huge batch, a new key, and a shard whose drain hangs.
- **Each run makes a new one.** We first planned to go on in the old file, which needed rules for the leftovers of a torn flush and for repairs.

| Case | What happens |
|---|---|
| A shard's folder is removed | It has no receipt, so it is an empty disk. The others lose nothing. |
| A shard's folder is put back | The spool's batches raise its receipt, and the log falls short of that. |
| The spool is removed, damaged or put back | The receipts name it and say how far it had come, so all shards count as damaged. |
| The process is killed | The witness was raised after the spool's sync, and the start writes those batches back before it is asked. |
| Rollback to 0.8.1 | Below level 9 there is only an empty folder, which that release ignores. |

## What each choice gains

`experiments/spool/Flushes.java` runs the real stores under four pinned threads that never sleep. Each logs 13 MB a second, as at 16 times the peak, in steps of 0.5 ms.
The ways took turns in runs of 1.5 s, and these are medians of 7, or of 3 where starred. The disk was a shared virtual one, with ext4 and no journal. One percent of a core at each site is 13 ns a request at that rate.

| Way | A shard's gap, ms | The spool's rest, ms | Disk threads, % of a core | A record's wait, ms: p50, p90, p99 |
|---|---|---|---|---|
| Two syncs for each shard, as at level 8 | 2 | | 19.0; 22.7* | 1.8, 2.9, 5.7 |
| A spool for each shard* | 2 | 0 | 20.2 | 1.8, 2.8, 5.7 |
| One for the node* | 2 | 1 | 14.0 | 2.4, 3.8, 6.7 |
| The same | 1 | 1 | 11.5 | 1.7, 2.9, 6.4 |
| **The same** | **1** | **0.5** | **13.7** | **1.4, 2.3, 6.1** |
| With `O_DIRECT` and `O_DSYNC` | 1 | 0.5 | 13.0 | 1.4, 2.3, 5.7 |
| With a scheduler's slice of 0.1 ms | 1 | 0.5 | 14.2 | 1.5, 2.6, 5.3 |
| With both | 1 | 0.5 | 12.5 | 1.4, 2.2, 4.8 |
| With both | 1 | 0 | 14.9 | 1.2, 2.1, 4.5 |
| With both, and all shards closing their batches on one beat* | 2 | 0 | 12.7 | 1.7, 2.9, 5.8 |

- One sync for each shard gains little by itself, since its drains cost what the receipt did. The gain is in sharing.
- Our first landing rested for 1 ms and kept the gap of 2 ms. That is the third row, and it waited longer than the code that it replaced.
- The drains take 4.3 of the 13.7%, which is all that one true log could save: 57 ns a request.
- Direct I/O saves 10 to 20 ns a request. It needs an unsupported option of the JDK and a fallback, so it was left out. A disk with forced unit access may repay it.
- The short slice helped in one series and not in the next, and needs a system call by number. It was left out.

## Checkpoints in a long surge

A surge held checkpoints to [8 MB a second](checkpoint-pace.md) until the log was as long as the state, and then let them write 11 bytes for each of the log's. At 16 times the peak that is, by arithmetic,
140 MB a second for each shard, first after two minutes and then in bursts. The limit now never falls below what ends a round just in time, which is about a byte for a byte.
`CheckpointsTest.aLongSurgeIsKeptUpWithEvenly` failed before. In the rig above, snapshots of 13 MB a second for each shard took 6.3% of a core, or 83 ns a request, without the shard's copying.
