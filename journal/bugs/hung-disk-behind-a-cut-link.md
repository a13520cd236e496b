# A hung disk made the other sites refuse new keys for good

**Found by** an independent tester of recorded requests, a model.

**How it showed.** Site a's flushes hung. Changes of keys, which wait until the third site has them or is suspended, were refused even after its suspension. With the link from a to b cut, some partitions never suspended it.

**Cause.** The owner waited for every follower that answered, and a hung disk does.
As for the cut, both other sites must find a site unable. Only a direct link shows its disk, and b took the answers that c relayed for signs of health.
The same held for a replica that could only ask for a generation, such as a rebooted node whose stand-in is dead.

**Fix.** The owner does not wait for a suspended site that cannot write. A site relays nothing from a shard that cannot write. An ask that comes without a direct link counts as no ability.

**Not taken.** To count all relayed messages as silence. The owner would then stop sending a whole state to a sound site, and would readmit a hung one at once.

**A wrong first try** let each ask void the sender's other messages too. A replica asks on while it is filled, so it was never sent its state.

**Cost.** Behind a cut link, a node whose disk hangs is not heard by the far site until it has flushed.

**Tests.** In `StuckHealingTest`, `aHungDiskIsSuspendedOnceWithOneLinkDown`, `newKeysDoNotWaitForAHungDiskThatIsSuspended` and `soIsAReplicaThatCanOnlyAsk` failed without the fix. The first passed until the hung site was a follower: an owner must store a new term, and falls silent.
