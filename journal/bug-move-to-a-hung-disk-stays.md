# A move to a disk that has hung cannot be called off

**Open, and not tried.** Nothing was seen to be lost, and no answer was wrong.

**Found by** a model, as an independent tester of the store, on real processes.

**How it shows.** An idle disk hangs, which nothing shows before its next write. Its node asks for partitions, and up to four a shard are released to it. They stay out of service at that site, and are not suspended, even if the move is called off or the node is stopped. `hss cluster remove-node` then refuses to take the node out. If another site dies, those partitions have no owner.
The tester saw the last steps with a disk that was full beforehand, which [no longer asks](bug-move-to-a-full-disk.md). By the code, a disk that fills or a node that dies just after the release does the same.

**Cause**, as the tester traced it. The released replica takes part again only when every sibling says that it lacks the partition. The sibling drops its empty replica only on a report, for which it cannot ask, or once the old one serves. A stopped sibling says nothing, and `remove-node` waits for the site to serve.

**Why it is left.** The old replica may take part again only if its successor can never fence it, or an acknowledged change could be left on one disk. There was no time to test a change to that rule. The tester suggests dropping an empty replica that is no longer placed on its node, or suspending a released replica whose successor cannot write.

**Test.** `SickTargetTest.aMoveToADiskThatHungWhileIdleCanBeCalledOff` is expected to fail. It does not cover `remove-node`.
