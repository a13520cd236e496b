# With one slow disk, a few ULRs take seconds

**Partly fixed,** from level 7 on. The simulator's case passes, but real processes still show the wait.

**Found by** the [measurement of a slow disk](../earlier-releases.md#a-slow-disk): a few ULRs in 200,000 took up to 3.2 s with their repeats.

**How it showed.** In the simulator, a follower's flushes begin to take 2 s while one phone goes back and forth between two MMEs through that site. In 9 of 12 runs one of eight ULRs failed, and the longest took about 1 s. With the slow disk at the owner, none failed.

**Cause.** One second is how long a returning phone waits for its own cancel. The site whose disk has just hung still counts as serving, and is given that cancel to send, but applies no entry until its flush ends.

**Test.** `UnservedTest.aPhoneThatChangesMmeAsOneDiskHangsIsServed` is expected to fail.

**Fix.** Another site may not take the cancel over by itself: the slow site would send its copy when the flush ends, and cancel the phone that has returned. But the slow site can still propose entries, which needs no disk.
So it *disowns* its copies of the entries that it has yet to apply, and the log ends those as never written. It cannot name the copies, so it names a range of entries.

The range ends at what the owner has called committed. A later run of the replica applies those before it is first current, and so sends none either. Up to the end of its own log would be unsound, since a new owner can overwrite that.

**A design that was dropped.** A stalled follower could apply what the other two have committed. But checkpoints and restarts rely on every applied entry being on its disk.

**Tests.** `UnservedTest.aPhoneThatChangesMmeAsOneDiskHangsIsServed`, and `norIsItCancelledWhenThatFlushEnds` with the planted bug `disowned-copy-is-sent`.

**What is left.** In two runs of the measurement with this fix, 5 and 3 of 212,000 transmissions got 3004, and the longest ULRs took 2.9 and 2.6 s. None failed. Both runs had a late generator.
The likely cause lies in the partitions that the slow site owned. It has resigned there, and sends nothing until the new term is on its disk: neither a disowning nor the evidence on copies that it had sent.
