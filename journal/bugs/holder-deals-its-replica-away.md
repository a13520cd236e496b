# A replica whose new home had failed recovered for ever

**Found by** an independent tester of healing, a model, on real processes. **Fixed.**

**How it showed.** A new node died while it took its share, and was given up. After a reboot of the other two, six partitions never left their recovery.

**Cause.** A replica whose home is lost stays where it is, but that rule asked only whether a *sibling* had it. So the holder dealt it to its sibling, which left it to the holder.

**Fix.** The holder counts itself. That costs nothing.

**Test.** `StuckHealingTest.aReplicaWhoseNewHomeHasFailedRecoversWhereItIs`.
