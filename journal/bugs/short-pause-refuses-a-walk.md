# A short pause of one node refused a card that is far behind

**Fixed.**

**Found by** an independent tester of vectors, on real processes.

**How it showed.** After pauses of 0.45 s, a quarter of the resynchronising AIRs of a card that was over 2^28 behind got 4181, though both other sites served. An ordinary card was never refused.

**Cause.** A step of a walk needs another site that runs. The heartbeats that waited out the pause say that the others did not hear this node, so for about a round trip it takes both for gone.

**Fix.** A step waits up to 0.26 s for such a site, and held steps keep their order. The condition itself is the same.
On real processes, 36 of 80 steps just after such pauses were refused before the fix, and none of 80 with it.

**Cost.** A site that really is alone refuses a step 0.26 s later.

**Wrong guess.** The first story paused only the node, and passed: its agent asked another site. The bug shows when both are paused, as in one process.

**Test.** `CardTrapsTest.aShortPauseOfItsNodeCostsNoStepOfAWalk` failed in five of its six cases before.
