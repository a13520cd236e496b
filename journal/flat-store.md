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

The price was one case that the receipt had caught. If a disk confirms the last flushes before a power cut, and later gives back exactly what their sectors had before, that reads as a tear.
We first wrote that this concerns one flush and ends within 0.1 s. It concerned all flushes since a shard's last drain, and after a kill it lasted until the next start. Two sites that suffered it at once lost a change without an alarm.

## The receipt comes back

That was weaker than 0.8.1, which no gain in speed excuses. The rig and its load are [as below](#what-each-choice-gains), on another host, with snapshots and the common beat. These are medians of 7.

| Way | Notices an undone flush | Spool and logs, % of a core | A record's wait, ms: p50, p90, p99 |
|---|---|---|---|
| One sync | No | 8.0 | 1.8, 2.8, 5.1 |
| Two copies in one file and one sync | Not if the file goes back as a whole | 9.9 | 2.0, 3.3, 5.4 |
| **A receipt for the spool, in a file of its own** | Yes | 10.0 | 1.9, 2.9, 5.6 |
| The same, with `O_DSYNC` in place of both syncs | Yes | 10.1 | 1.9, 2.9, 5.1 |
| The same, through the page cache | Yes | 11.0 | 1.9, 3.0, 5.7 |
| Two syncs for each shard, as in 0.8.1 | Yes | 14.2 | 1.9, 3.1, 6.1 |

The receipt costs 0.1 ms a flush on this disk, twice in a ULR, and 26 ns a request at 16 times the peak. The p99s of ways that do the same differ by 0.7 ms, so they rank nothing.
On a slower disk it costs a whole sync, as in 0.8.1. Letting the next flush stand as the receipt would save that sync's work but not its wait, and is lost with the same file, so we did not build it.

The sectors still check themselves, so damage is also seen where the receipt is undone with it. A stop's last drain was only there for this doubt, and is gone.
`UndoneFlushTest`'s third case had undone nothing in one telling, where the other two sites had answered first. It now waits for a flush.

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
| The same | 1 | 0.5 | 13.7 | 1.4, 2.3, 6.1 |
| With `O_DIRECT` and `O_DSYNC` | 1 | 0.5 | 13.0 | 1.4, 2.3, 5.7 |
| With a scheduler's slice of 0.1 ms | 1 | 0.5 | 14.2 | 1.5, 2.6, 5.3 |
| With both | 1 | 0.5 | 12.5 | 1.4, 2.2, 4.8 |
| With both | 1 | 0 | 14.9 | 1.2, 2.1, 4.5 |
| With both, and all shards closing their batches on one beat* | 2 | 0 | 12.7 | 1.7, 2.9, 5.8 |

- One sync for each shard gains little by itself, since its drains cost what the receipt did. The gain is in sharing.
- Our first landing rested for 1 ms and kept the gap of 2 ms. That is the third row, and it waited longer than the code that it replaced.
- The drains take 4.3 of the 13.7%, which is all that one true log could save: 57 ns a request.
- Direct I/O saves only 10 to 20 ns a request here, so we first left it out. It came back [with the snapshots](#the-page-cache).
- The short slice helped in one series and not in the next, so we first left it out. That was wrong: this rig has no compiler thread to wait behind.

### In real nodes

Two sites of two cores and two shards carried 380,000 requests a second. Every 250 ms they changed to the next way. Each cell has the range over the four shards and the last four spans of 6 s, in one run.

| A record's wait, ms | p50 | p90 | p99 |
|---|---|---|---|
| Two syncs for each shard | 1.9 to 2.3 | 3.2 to 4.6 | 6.1 to 9.2 |
| The spool | 1.3 to 1.6 | 2.3 to 3.8 | 4.2 to 8.8 |
| **The spool, with a slice of 0.1 ms** | 1.2 to 1.4 | 2.1 to 2.8 | 3.9 to 8.0 |

Half a minute earlier, while the compilers were busy, the p90s were about 8, 7 and 5 ms. A ULR has this wait twice.
In two separate runs, the log's threads took 811 ns a request without the spool and 641 with it. That is mostly a cost for each flush, so it falls with the rate and with more shards.
Those two runs ranked the waits the other way round, but the compilers took three times as much in one of them.

## Checkpoints in a long surge

A surge held checkpoints to [8 MB a second](checkpoint-pace.md) until the log was as long as the state, and then let them write 11 bytes for each of the log's. At 16 times the peak that is, by arithmetic,
140 MB a second for each shard, first after two minutes and then in bursts. The limit now never falls below what ends a round just in time, which is about a byte for a byte.
`CheckpointsTest.aLongSurgeIsKeptUpWithEvenly` failed before. It also caught two mistakes of ours: the time between two batches earned on top of their bytes, and the log's growth between two checkpoints earned nothing.
In the rig above, snapshots of 13 MB a second for each shard took 6.3% of a core, or 83 ns a request, without the shard's copying.

Beginning a checkpoint took 0.7 to 1.0 ms of a shard's step, once in 2 s, with 2 million subscribers in the shard. Handing a chunk over seemed to take 3 to 7 ms, dozens of times a second.
But those stalls ended on the kernel's ticks, and died away in the first minute while the checkpoints went on. We take them for the compilers: waking any thread lets the scheduler give them the core.

## The page cache

A run at full size, at ten times the peak, put the snapshots at 570 ns a request, where the rig had promised a sixth of that. Of those, 225 went to filling, writing and freeing the cache's pages,
115 to a wake-up for each chunk, and only 50 to encryption. Each row adds to the one above it, in the same rig with snapshots of 13 MB a second for each shard. They are medians of 5.

| % of a core | Spool | Drains | Snapshots | A record's wait, ms: p50, p90, p99 |
|---|---|---|---|---|
| Before | 11.6 | 5.1 | 8.1 | 1.5, 2.8, 5.4 |
| The spool by direct I/O | 9.3 | 4.8 | 7.6 | 1.4, 2.4, 5.0 |
| Eight chunks for each wake-up | 10.1 | 4.9 | 5.9 | 1.4, 2.2, 4.5 |
| Segments and snapshots by direct I/O | 10.4 | 3.5 | 3.2 | 1.4, 2.3, 4.3 |
| **Large batches close on a common beat of 2 ms** | 8.7 | 3.4 | 3.3 | 1.9, 3.0, 5.7 |

The last row is 0.20 µs a request at 16 times the peak, without the shards' own copying. Its beat also spares the shards a third of their batches, which we did not time.
Rests of 1 and 1.5 ms saved 0.5 and 1.8% more, and lengthened the median by 0.3 and 0.7 ms, so the rest stays at 0.5.
In one run of real nodes at 380,000 requests a second, the snapshots' threads took 95 ns a request and the drains 62, against 286 and 106 in an earlier one. We have not run this at full size.

The spool's first direct writes were from an array. JDK 25 copies that to an aligned buffer of its own, and at the next write drops the buffer unfreed, unless its allocation happens to begin on a page.
A tester, a model, saw a node grow by 3 MiB a second under bulk loads. The spool now has its own aligned buffer. Our first test of this passed with the leak, since one lucky address ends it for a thread.

A start must read such files from the disk, which here gave one reader 0.9 GB a second. So segments and snapshots pass the cache by only in a *surge*: while a shard logs over 3.1 MB a second, about four times the peak on four shards.
The checkpoints that follow it go through the cache again.

## A start

Four shards each had the files of one real shard with 10 million subscribers, on a memory file system: 1.67 GB of snapshots, and 0.76 GB of log from an import and a storm.
On four cores, with the ahead-of-time caches, two starts had read everything after 13.6 and 12.1 s. A third was profiled.

| Step | CPU s |
|---|---|
| The log: applying entries 13.0, walking and storing records 5.1, reading and decrypting 1.7 | 19.8 |
| The compilers | 14.3 |
| The snapshots: reading and decrypting 3.6, indexes 2.5, copying and first touches 1.8, counting names 1.4 | 9.6 |
| The warm-up's own threads | 2.8 |
| The main thread, mostly before the first shard reads | 1.3 |

**The goals of 6 s after an orderly stop and 9 s after a crash are missed.** Nine seconds leave about 20 CPU seconds for all of this. Only the log's length is cheap to change: a replay costs 6.5 s for each GB.
So short of a surge, checkpoints may now write 16 MB a second for a shard, and not 8. By arithmetic that takes a storm's log from 520 MB a shard to the usual 335, which is 1.2 s of a start. We did not time it.

| Not built | Would save, by this profile | Why not |
|---|---|---|
| A round of checkpoints before an orderly stop | The whole log: 2 to 3 s | The stop would write 6.7 GB at full speed beside the traffic. |
| Stored indexes | 0.5 s | 8% more bytes in every checkpoint and transfer |
| Loading the links' certificates while the shards read | 0.3 s | A bad certificate would be found after the disk was opened, at each try. |
| Tables that outlive the process | The log and the snapshots: 5 to 6 s | The only way to 6 s. Every table of every part would need a place in shared memory, and the keys would be sealed at the stop. It does nothing for a crash. |
