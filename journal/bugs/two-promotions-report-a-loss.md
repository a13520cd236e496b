# Two promotions at once report a loss that did not happen

**Open.**

**Found by** an independent tester of the core's fixes, a model, on real processes.

**How it showed.** With standbys, beside a suspended site, a node paused for 2 s. Just as it woke, one node of the other site rebooted, so that its standby was promoted too. No disk was lost, yet `CHANGES_LOST` stood.

**Cause**, traced in the simulator. A promoted copy [withdraws its doubt](promotion-meets-a-reboot.md) only while it sees the other half of its pair. The woken original returns as `LOST_UNLESS_FOUND`, but its sibling names no descent by then, so `Tenure.doubtOfSite` finds no pair.
In some runs the other site's standby did see its original, and still had not withdrawn when its recovery ended.

**Fix to try.** Let the original remember that it has seen its standby with no better log, for as long as no later generation has served. We have not tried it: a wrong withdrawal would skip the jump that keeps SQNs from repeating, and the find came too late to check that.

**Test.** `GivenUpNodeTest.norIfThatRebootPromotesAStandbyToo` is expected to fail.
