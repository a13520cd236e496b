# A node that returned during its rebuild dropped the second copy

**Found by** an independent tester of healing, a model, on real processes. **Fixed** from level 8 on.

**How it showed.** c was suspended, and a node of a was silent for 13 s. It came back just after its rebuild had begun. Then b lost a disk, and c returned. Acknowledged changes were gone, with no waiver.

**Cause.** The empty stand-in's grant superseded the whole replica, which was dropped at once. The simulator injected no loss until all partitions were home, and so never saw it.

**Fix.** The replica [retires, and takes its place back](../given-up-is-not-lost.md). That note has the cost.

**A relative.** The same changes were lost if the node was still away when c returned. The empty replicas now wait for it.

**Tests.** `GivenUpNodeTest.oneThatWakesDuringItsRebuildKeepsItsCopy`, `itKeepsThatCopyThroughAPowerCut` and `whileItIsAwayTwoEmptyDisksDoNotFollowTheSuspendedSite`.
