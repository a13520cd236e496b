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
