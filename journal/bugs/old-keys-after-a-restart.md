# A node that had restarted gave vectors of replaced keys

**Found by.** An independent tester who checked a record of requests, on real processes. A tester saw the deletion's case in the code.

**How it showed.** SIMs were swapped while a node was stopped. In 10 of 25 restarts it then answered from the old keys for 0.3 to 0.5 s, though its agent reached both other sites throughout.
In the simulator, so did a node that lost its links while its agent kept its own. And a repeated deletion was answered "unknown" while a third site still gave vectors.

**Cause.** A replica that has asked in vain for a [lease](old-keys-after-a-pause.md) serves, since it may be at a lone site. But its links can take longer than that to come up, and the agent always preferred its own site.
A refused change never waited out the lease, though a caller takes this refusal to mean that its earlier deletion holds.

**Fix.** A replica tells the agents when it hears no other site. An agent then prefers any site that serves, and uses its own only if there is none. A replica that has never been current also sends an AIR on
to any serving site that it hears, and not only to the owner. A deletion that finds nobody waits like any other, unless its IMSI was never written.

**Fix for a partition with no owner.** Another tester killed a second node before the first came back, and got old keys for up to 0.6 s. No site was serving then, and both halves of the fix looked only for one that was.
Replicas now [announce their last change of keys](suspended-site-uses-old-keys.md), also to agents. Where none serves, an agent asks the one with the latest.

**What failed.** On paper, preferring another site to every replica that is isolated. One with a slow disk would then get no AIR, and have no epoch on disk when a split begins.

**Cost.** Such AIRs take a trip to another site. While a site is away, that 404 takes 0.64 s longer.

**Tests.** `SimSwapTrapsTest.aNodeWhoseLinksComeUpLateLeavesTheAirToThoseThatItsAgentReaches`, `soDoesOneThatLosesThem`, `soDoesALateOneWithoutWhichThereIsNoOwner` and `aRepeatedDeletionThatFindsNobodyWaitsAsTheFirstDoes`.
