# A move that was called off waited for a dead third node

**Found by** an independent tester of recorded requests, a model, by reading. The developer, a model, showed it in the simulator.

**How it showed.** A site died in the middle of another's move, where a third node was dead too. The move never ended. If its source restarted, the partition refused ULRs until that node or site was back.

**Cause.** The source went on only once every sibling had denied having a successor.

**Fix.** The target's word is enough, once another site has stored the source's new name for its generation. That site refuses any successor that is still trying, and would have named one that it had granted.

**Cost.** None that we know of.

**Test.** `StuckHealingTest.aMoveEndsThoughASiteDiesInItAndAThirdNodeIsDead` failed in 6 of 12 tellings without the fix.
