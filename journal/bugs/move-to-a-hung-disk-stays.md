# A move to a disk that had hung could not be called off

**Fixed.** Nothing was seen to be lost, and no answer was wrong.

**Found by** a model, as an independent tester of the store, on real processes.

**How it showed.** An idle disk hung, which nothing shows before its next write. Its node asked for partitions, and up to four a shard were released to it. They stayed out of service at that site, and were not suspended, even if the move was called off or the node was stopped.
`hss cluster remove-node` then refused to take the node out, since it waits for the site to serve. If another site died, those partitions had no owner.

**Cause.** The released replica takes part again only when every sibling says that it lacks the partition. A hung or stopped sibling never said so. Meanwhile the released replica counted as heard.

**Fix.**

- A node asks for a partition only just after a flush has ended, and writes a filler record to find out.
- A replica that waits for its successor counts as unheard, so its site is suspended.
- Once it is, and the move is called off, the old node drops its replica and recovers under a new generation, with its table of INDs. Both other disks hold all that it had.
- A release entitles its target to fence only the generation that was released. Otherwise a target that woke with the old file would fence the replica that serves.

**Not chosen.** Letting the old replica simply take part again. A late request of the target could then fence it, and leave an acknowledged change on one disk.

**What failed.** A target that died and restarted with its old file still fenced the new replica, in the simulator. [The step past an absent node's tries](old-cluster-file-stops-a-node.md) ends that too.

**Cost.** A small flush every 0.4 s at an idle node that waits for a partition. After a failed release, the site lacks those partitions for `suspendAfterSeconds`, and then copies them again.

**Tests.** `SickTargetTest`: a disk that hung while idle, and a target that hangs, fills, dies or pauses after the release.
