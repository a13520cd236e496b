# A snapshot that waits for room holds up the deletions that would give it room

**Open, and not tried.** Nothing is lost, and no answer is wrong.

**Found by** a model, as an independent tester of the store, on real processes with disks of 32 and 64 MiB. It was not tried on a disk of real size.

**How it shows.** Another program fills a node's disk, and takes the room that was held for snapshots. A node is added, and takes half of the partitions. The full node deletes none of their files, and stays full and suspended. The tester ended it by freeing 1 MiB, or by restarting the node.

**Cause.** A snapshot waits in `Reserve.repeat`. The deletions of snapshots and of log segments queue behind it on the same thread.

**Why it is left.** The witness's digest of the snapshots relies on the order of those jobs. The snapshot would have to be abandoned and begun again, and there was no time to test that.

**Test.** `NoRoomTest.aSnapshotThatFindsNoRoomHoldsUpNoDeletion` is expected to fail.
