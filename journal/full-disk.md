# A full disk

## Problem

A write that failed for lack of room ended the node, and with it the authentication of its partitions at that site, although the usual AIR needs no disk. The node could not start again either, since a start writes a segment and an epoch.

## Options

| Option | Verdict |
|---|---|
| Watch the free space | Another program fills a disk between two looks. |
| Repeat the write until there is room | It turns a full disk into a stalled one, which the node already survives. But a lane cannot open after a restart, so a split finds the site mute. Kept as the last resort. |
| One reserve file | Whatever filled the disk takes all of it as soon as it is deleted. |
| **32 files of 1 MiB, deleted one for each failed write** | Chosen. A rival gets only the rest of one. |

A write is repeated, and a sync never is: Linux may have dropped its pages.

While any piece is spent, the replicas act as if cut off, and write no checkpoint and no IND slot. AIRs go to another site while one serves. That costs a round trip, but a disk can stay full for days, and
a replica that takes no entries would go on authenticating a SIM that has been swapped.

Our first version failed the ULRs under way with 3002, since it refused everything at once. Now only new ones are turned away, and the agent repeats the others elsewhere.

## On a lab

One of two nodes at site a had a 600 MB tmpfs, which `cat /dev/zero` filled again every second. At 1,000 AIRs and 800 ULRs a second for 25 s, with no retries, no request failed, and the slowest ULR took 754 ms. One piece was spent.
A restart in a split spent a second, and the site answered every AIR. Within 6 s of getting room, the node had its reserve back and the three sites were equal.

## When the node's own log fills it

On real machines a node caught up after a split, its log grew from 3.4 to 4.4 GiB, and the disk was full for good. Only a checkpoint frees log, and a full node wrote none. Three things were wrong:

| Fault | Now |
|---|---|
| The log's limit was a point at which checkpoints *began*. After a start or an import all partitions have the same age, so nothing was freed until nearly all were written, half a state later. | Checkpoints run in turn all the time, paced by the log, and unpaced once it is a quarter over. |
| A catch-up wrote as fast as the network gave, and a transferred state went through the log too. | At the limit, a follower that is behind stops raising its acknowledgement, which stops the owner a window later. One that is in step never waits, so no commit does. A state goes straight into a snapshot. |
| The limit ignored the disk. | The log may take half of the room that it could. |

That makes it rare, but a rival can still fill the disk while the log holds gigabytes. So a full node now begins a new segment and writes each partition once.

| Where those snapshots get their room | Verdict |
|---|---|
| From the 32 MiB | One snapshot is 26 MB. A rival takes what the first frees, the second empties the reserve, and a restart in a split finds no room for its epoch. |
| Overwrite a spare file in place, and swap names | No new blocks on ext4, but none saved on a copy-on-write file system, and the spare keeps data under an old key. |
| **Further pieces, for one snapshot of each shard** | Chosen. A snapshot that has used them up waits, and leaves the last 16 alone. |

The first version passed in the simulator, whose writes always succeed, and stayed full on a 40 MB tmpfs. The logs had spent the snapshots' pieces before they stood still, and
the least log of 64 MiB a shard had left most partitions without a first snapshot. Snapshots now get half of the 32 too, and the room overrules both that minimum and the segments' size.
On the same tmpfs, at 3,000 ULRs a second, the node then used 23 MB after 90 s. When `cat /dev/zero` took the rest, it was full for a quarter of a second. That machine was starved, and 45 ULRs failed in the run; we did not trace them.

## When a checkpoint fills it

Two snapshots do not fit the disk of one story in `FullDiskTest`, which began to fail after unrelated changes. The idle node wrote 60 segments a second, without end: each checkpoint made the disk full, and each change between full and free began a round of checkpoints.
A round now begins only if it can gain something. That is, as the disk fills, if the log has grown since the last, and as it gets room, if a record was dropped.
