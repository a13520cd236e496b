# With one slow disk, a few ULRs take seconds

**Open.** It was reproduced, and no fix was tried.

**Found by** the [measurement of a slow disk](../docs/performance.md#a-slow-disk): a few ULRs in 200,000 took up to 3.2 s with their repeats.

**How it shows.** In the simulator, a follower's flushes begin to take 2 s while one phone goes back and forth between two MMEs through that site. In 9 of 12 runs one of eight ULRs failed, and the longest took about 1 s. With the slow disk at the owner, none failed.

**Likely cause,** from the code and not confirmed. One second is how long a returning phone waits for its own cancel. The site whose disk has just hung still counts as serving, and is given that cancel to send, but applies no entry until its flush ends.

**Test.** `UnservedTest.aPhoneThatChangesMmeAsOneDiskHangsIsServed` is expected to fail.
