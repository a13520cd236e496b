# A promotion that meets a reboot reports a loss that did not happen

**Open.**

**Found by** an independent tester of the core's fixes, a model, on real processes.

**How it showed.** With standbys, beside a suspended site, a node paused for about 2 s, and the other site lost power as it woke. Every disk was whole and nothing was lost. Yet `CHANGES_LOST` stood, and SQNs jumped as for a waiver.

**Cause**, from reading the code. `Partition.promote` marks the lane of a standby, or of a retired replica that returns, as damaged. Its doubt is then `LOST`, and that of the rebooted site is `MAY_BE_OLD`.
`Recovery.overlap` takes two such recoveries at once for a possible loss. A recovery keeps the worst doubt that each peer has reported, so it does not help that the paused node then comes back with its whole log.

**Fix to try.** Give a promoted copy a doubt of its own, which means that a sibling has the rest. Let the site's later report withdraw it once every sibling has answered with its disk whole and none has a better log. It must become `LOST` if that node is wiped, removed or waived.
That changes a report, so it needs a feature level. We have not tried it: the find came too late, and a mistake here would hide a real loss and repeat SQNs.

**Test.** `GivenUpNodeTest.noLossIsReportedIfTheOtherSiteRebootsAsTheNodeWakes` is expected to fail. It waits for the standby's grant, and checks that the last registration is still there.
