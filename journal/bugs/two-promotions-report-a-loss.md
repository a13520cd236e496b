# Two promotions at once reported a loss that did not happen

**Found by** an independent tester of the core's fixes, a model, on real processes.

**How it showed.** With standbys, beside a suspended site, a node paused for 2 s. Just as it woke, one node of the other site rebooted, so that its standby was promoted too. No disk was lost, yet `CHANGES_LOST` stood.

**Cause**, traced in the simulator. A promoted copy [withdraws its doubt](promotion-meets-a-reboot.md) only while it sees the other half of its pair. The woken original returns as `LOST_UNLESS_FOUND`, but its sibling names no descent by then, so `Tenure.doubtOfSite` finds no pair.
The standby had given way, and was dropped at once, since the original had all its log and still claimed to run. Only later did the original learn that it had been fenced.

**Fix.** The shard that drops such a standby goes on naming its descent (`Retirees`). It stops when the site has any other copy, or when the original has served for 1.5 s. This waits for level 8.

**What we rejected.** Letting the original remember: it would not notice if the standby's node later served and then lost its disk. Keeping the standby on disk: its node could then make no new one.

**Cost.** The word is in memory, so a restart of that node before the original has recovered still counts as a loss.

**Test.** `GivenUpNodeTest.norIfThatRebootPromotesAStandbyToo` failed in 7 of 12 tellings, and now has five more timings.
