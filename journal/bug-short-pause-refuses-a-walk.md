# A short pause of one node refuses a card that is far behind

**Open.** No fix was reached.

**Found by** an independent tester of vectors, on real processes.

**How it showed.** After pauses of 0.45 s, a quarter of the resynchronising AIRs of a card that was over 2^28 behind got 4181, though both other sites served. An ordinary card was never refused.

**Cause,** by reading. A step of a walk needs another site that runs. The heartbeats that waited out the pause say that the others did not hear this node, so for about a round trip it takes both for gone.

**Left to try.** Holding the step for that round trip, as an AIR is held for its keys.

**Wrong guess.** The first story paused only the node, and passed: its agent asked another site. The bug shows when both are paused, as in one process.

**Test.** `CardTrapsTest.aShortPauseOfItsNodeCostsNoStepOfAWalk` is expected to fail.
