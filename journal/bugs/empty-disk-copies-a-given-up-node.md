# An empty disk copied a node that had been given up

**Found by** an independent tester of healing, a model, on real processes. **Fixed** from level 8 on.

**How it showed.** c was suspended. A node of a was given up, and later its stand-in was down. A new machine at b filled itself from the first node, and answered with replaced MMEs and without bars.

**Cause.** Any sibling that had seen the lost replica vouched for the source. One that had restarted, or had been cut off, knew nothing of the stand-in.

**Fix.** The source [says in its report](../given-up-is-not-lost.md#not-following-an-older-log) that a sibling is silent or has a better log, and a lost disk then waits. When the stand-in returns, its log takes the place.
An old disk image now heeds its siblings' memory too, which only an empty disk did.

**Cost.** Beside a suspended site, a lost disk waits while any node of the other site is silent, until that is back, replaced or removed, or the disk is waived.

**Tests.** `GivenUpNodeTest.anEmptyDiskDoesNotCopyItWhileItsStandInIsDown` and `norDoesAnOldImageThatASiblingKnowsBetterThan`.
