# A write can undo one that arrived up to half a second after it

**Open.** No fix was tried.

**Found by** a model, in a [review of the limits](../review-of-the-limits.md), among which it stood.

**How it shows.** A deletion reaches an agent, is held up there, and its caller gives up unseen. A put that reaches the same agent 0.2 s later is acknowledged. The deletion then undoes it.

**Cause.** A write [yields](../writes-take-turns.md) only to those that arrived over 0.5 s after it, since refusing more would refuse plain races.

**What a fix could be.** To apply both in the order of their arrival refuses neither. One agent knows that order exactly, and two know it to about a round trip.

**Test.** `RacingWritesTest.norDoesOneThatReachedTheSameAgentAFifthOfASecondEarlier` is expected to fail.
