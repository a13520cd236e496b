# With one link down, no node was rebuilt or drained

**Found by** an independent tester of healing, a model, on real processes. **Fixed.**

**How it showed.** The link between a and c was cut, and all three sites served. A drain at a timed out, and a lost node there was never rebuilt.

**Cause.** Both wanted the word of each other site on a direct link, though the log itself is relayed.

**Fix.** One site that serves is enough to say that ours is suspended, since no readmission can pass it. And where that site is near the third, partitions are handed over, which needs only one other site.

**What is left.** If both other sites are drained as well, the partitions wait for the link or the end of a drain.

**Tests.** `StuckHealingTest.aNodeIsDrainedOrRemovedWithOneLinkDown` and `aLostNodeIsRebuiltWithOneLinkDown`.
