# A promotion that met a reboot reported a loss that did not happen

**Found by** an independent tester of the core's fixes, a model, on real processes.

**How it showed.** With standbys, beside a suspended site, a node paused for about 2 s, and the other site lost power as it woke. Every disk was whole and nothing was lost. Yet `CHANGES_LOST` stood, and SQNs jumped as for a waiver.

**Cause**, from reading the code. `Partition.promote` marks the lane of a standby, or of a retired replica that returns, as damaged. Its doubt is then `LOST`, and that of the rebooted site is `MAY_BE_OLD`.
`Recovery.overlap` takes two such recoveries at once for a possible loss. A recovery keeps the worst doubt that each peer has reported, so it does not help that the paused node then comes back with its whole log.

**Fix.** Siblings tell each other of which recovered replica each has a sound copy, and whether it is the original. A promoted copy reports `LOST_UNLESS_FOUND`, which counts as a loss.
It withdraws that once the original and its standby are both there, and no sibling has a better log. The two recoveries then take the small step of two reboots. An empty or damaged disk is nobody's copy, so it withdraws nothing. This waits for level 8.

**Cost.** A promoted copy that restarts before it has recovered forgets whose it was, and still counts as a loss. So does a rebuild without a standby, which is an empty disk. [Two promotions at once](two-promotions-report-a-loss.md) took a further fix.

**Tests.** `GivenUpNodeTest.noLossIsReportedIfTheOtherSiteRebootsAsTheNodeWakes` was expected to fail. `ifTheNodeComesLaterALossIsReportedOnlyForAnEmptyDisk` has the withdrawal, and shows that an emptied disk still takes the jump.
