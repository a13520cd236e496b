# After a hung disk, a former holder gave vectors that cards refused

**Found by** a tester, which was a model, on real processes.

**How it showed.** A node's disk hung, and its sibling stood in on the other five INDs. The node was killed, and the sibling rebooted. The node then started with no link to the cluster, and cards refused all 19 of its vectors.

**Cause.** The node had told its sibling that it had dropped its replicas, before the disk had those records. The sibling took it off the log's `Issuers`, and its reboot changed to that node's INDs. The disk never stored the records, so the next start had the replicas again.

**Fix.** A replica that stops is announced as gone at once, and as dropped only after the flush. Until then a new link's list has it too (`Departures`).
A retiree can also authenticate in a split, so it now keeps its half until it is dropped. No message has changed.

**Others that we read for the same mistake.** A standby gets only flushed records, the two steps of a hand-over each wait for their flush, and a lane reports only its durable epoch.
The log of a dropped replica can be truncated before its last record is flushed. But `Store.truncate` keeps all that a snapshot on disk needs, so the replica comes back whole or not at all.

**Cost.** A node whose disk hangs keeps its half of the INDs until that disk works or the node is removed. So its stand-in flushes each new slot before the answer, as beside a silent node.

**Test.** `FormerHolderTest.soDoesOneWhoseDiskHadHungAsItGaveWay`, and the planted bug `drop-is-told-before-its-record`.
