# A power cut during a standby's promotion left it waiting for a waiver

**Found by** an independent tester of this round's fixes, a model, on real processes. It followed from those fixes. **Fixed.**

**How it showed.** c was suspended. The two nodes of b lost power 2 s apart, just after one had promoted its standbys. Both came back with whole disks, and half of the partitions stayed blocked.

**Cause.** A promoted standby needs a voucher for its source, and the reboot had taken its own. The returning replica used to give one, but now only generations that have recovered are remembered. It then retired, and vouched only on its own node.

**Fix.** A recovering replica that has all of a sibling's log is vouched for, as that sibling's copy would be. That costs nothing.

**Test.** `GivenUpNodeTest.aPowerCutInAPromotionNeedsNoWaiverOnceBothNodesAreBack`.
