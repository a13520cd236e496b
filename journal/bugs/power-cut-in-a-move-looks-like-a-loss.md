# A power cut during a move counted as two lost disks

**Found by** an independent tester of this round's fixes, a model, on real processes. No release had it. **Fixed.**

**How it showed.** All nodes rebooted just after a move's source had retired. Every disk was whole, but CHANGES_LOST rose, SQNs jumped, and numbers were in doubt.

**Cause.** The empty target gave way, and every [retired replica](../given-up-is-not-lost.md) came back as a lost disk. That met the other sites' reboots.

**Fix.** A move's source comes back as an old disk, if every sibling has answered.

**Cost.** If the target has lost its disk before it was whole, and another site boots an old image, that now looks like two old images.

**Test.** `GivenUpNodeTest.aPowerCutInAMoveCountsAsNoLostDisk`.
