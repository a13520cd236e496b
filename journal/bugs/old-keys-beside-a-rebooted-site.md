# A suspended site authenticated deleted SIMs beside a survivor that had rebooted

**Fixed**, at the second try.

**Found by** a model, as an independent tester, on real processes.

**How it showed.** c was down until it was suspended, and SIMs were swapped and deleted. b died, a rebooted, and c returned. Every AIR for those SIMs got vectors of the old keys, from c, which reached a.

**Cause.** A replica [leaves its AIRs to a site with later keys](suspended-site-uses-old-keys.md), but counted only a site that can serve them. a was recovering, and waited for b.

**What failed.** Counting a recovering site too. The tester's script then got 4181 for all 32 AIRs, and no old keys. But c knows only that it has missed a change, and not whose.
So nobody authenticated anyone in that partition until b returned or was waived. That breaks the promise that every site authenticates in a split, and the simulator's seed 292 reported it.

**Fix.** For each AIR, c sends a the IMSI and a fingerprint of its keys, and a says whether they have ended. Only those AIRs are declined. A recovering replica can tell, since it applies only committed entries,
and its later change of keys shows that its copy is the later one. A site that has missed a waiver is not asked. If the link fails first, c is cut off and serves. Vectors still come from c's own lane, so SQNs are not touched.

On real processes, with 16 swapped, 16 deleted and 68 other subscribers, asked at c and at a:

| | Swapped and deleted | Others |
|---|---|---|
| Before | 64 of 64 got old keys | 136 served |
| After | 64 got 4181 | 136 served |

**A gap in that fix.** With separate agents, each of six starts of c's node gave old keys for 0.3 to 0.7 s. Its [links were late](old-keys-after-a-restart.md), so it had nobody to ask, while its agent heard a.
An agent now sends no AIR to a replica that hears no other site, for the first 3 s of its link to that node, if it hears a recovering one with later keys. After those it is a split, and the replica serves.
Holding each AIR for a lease was dropped on paper: the first ones would reach the node no later than it serves them now.

**Cost.** Two more kinds of message between shards. In that state, every AIR of a partition that has missed a change takes a round trip more.
A swapped SIM's new card gets no vector either, until c has caught up. The 4181 comes after 1.5 s, in which the agent asks again.
If only the node's links are cut, and the node or its agent starts, those partitions' AIRs are refused for 3 s.

**Tests.** `SimSwapTrapsTest.norDoesItUseOldKeysBesideASurvivorThatHasRebooted` and `thereItRefusesOnlyTheSimThatWasSwapped` failed before, and `norWhileItsLinksComeUpLateAndItsAgentHearsThatSurvivor` with the gap.
`ifTheyNeverComeItAuthenticatesAfterThreeSeconds`, `andNotOneWhoseKeysWereWrittenAgain` and `anAirOutlastsTheLossOfTheSurvivorThatWasAsked` bound the cost.
The planted bug is `recovering-site-is-not-asked`. The new question also covers a site that runs, so `later-keys-are-ignored` now takes both rules out.
