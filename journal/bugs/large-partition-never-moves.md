# Under the storm, a large partition never moved

**Found by** a tester, which was a model, on real processes.

**How it showed.** With partitions of 2 million at 3,900 ULRs a second each, an undrained node got nothing back while the load lasted, and no standby was made.

**Cause.** Records wait while the image is sent. The image went at a fixed pace, and 4 MiB of records called the copy off. It then began again from nothing.

**A first fix** let [a quarter of the partition](../one-way-to-move.md#a-long-copy-under-load) wait, on the heap. That was enough for the tester's case, but was the same race. In the simulator, a copy whose link took 3.9 times the changes still never ended.

**Fix.**

- The image goes faster as records gather, up to 32 chunks a tick, so that it stays eight times as long as they are.
- The records wait off the heap, and may grow to the size of the partition. They get there only if the changes are faster than the link or the sibling, and then a new image is the shorter way. The log says so.
- A standby that falls over 4 MiB behind no longer begins again. It counts as missing until it has caught up, and a hand-over waits for that.

**Measured.** In one run of the tester's case, the partition was home 25 s after the drain, and both standbys were back after 45 s. No request failed.

**Cost.** A copy under load takes more of its shard's time. One that is barely faster than the changes can hold as much memory as its partition.

**Tests.** `LargeTableOfIndsTest.aLargeReplicaMovesWhileItKeepsWriting`, and the planted bug `copy-races-a-small-backlog`.
