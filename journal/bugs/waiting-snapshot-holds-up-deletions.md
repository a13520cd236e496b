# A snapshot that waited for room held up the deletions that would give it room

**Fixed.** Nothing was lost, and no answer was wrong.

**Found by** a model, as an independent tester of the store, on real processes with disks of 32 and 64 MiB. It was not tried on a disk of real size.

**How it showed.** Another program fills a node's disk, and takes the room that was held for snapshots. A node is added, and takes half of the partitions. The full node deletes none of their files, and stays full and suspended. The tester ended it by freeing 1 MiB, or by restarting the node.

**Cause.** A snapshot waits in `Reserve.repeat`. The deletions of snapshots and of log segments queue behind it on the same thread.

**Fix.** A snapshot joins the set only once its last byte is written. So no job that changes the set, the log or the witness waits for a snapshot's room.
Those jobs keep their order among themselves, on which the witness's digest relies, and a write that waits runs them between its tries.
A full node also deletes its old log without waiting for the end of a checkpoint, which may be the one that waits.

**Not chosen.** Abandoning the snapshot and beginning again. A state that was received from the owner is saved by the same path, and would have needed a way back too.

**Cost.** One more step between threads for each snapshot.

**Test.** `NoRoomTest.aSnapshotThatFindsNoRoomHoldsUpNoDeletion`.
