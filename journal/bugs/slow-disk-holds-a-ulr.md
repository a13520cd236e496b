# With one slow disk, a few ULRs take seconds

**Open.** It was reproduced, and no fix was tried.

**Found by** the [measurement of a slow disk](../../docs/performance.md#a-slow-disk): a few ULRs in 200,000 took up to 3.2 s with their repeats.

**How it shows.** In the simulator, a follower's flushes begin to take 2 s while one phone goes back and forth between two MMEs through that site. In 9 of 12 runs one of eight ULRs failed, and the longest took about 1 s. With the slow disk at the owner, none failed.

**Likely cause,** from the code and not confirmed. One second is how long a returning phone waits for its own cancel. The site whose disk has just hung still counts as serving, and is given that cancel to send, but applies no entry until its flush ends.

**Test.** `UnservedTest.aPhoneThatChangesMmeAsOneDiskHangsIsServed` is expected to fail.

**State.** No fix was tried, since we found no small one that is sound. Another site may not take the cancel over, or let the ULR pass: the slow site sends its copy when the flush ends, and would cancel the phone that has returned.
One is left to try. A stalled follower could apply what the other two have committed without waiting for its own disk, but checkpoints and restarts now rely on every applied entry being on it.
