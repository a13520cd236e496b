# A replica could apply a profile change, and forget it in a restart

**Found by** an independent tester, as a lead from the code. It was not shown on real processes.

**Cause.** An AIR reads the profile, to refuse a subscriber with no APN. Entries that an AIR depends on are applied only once their commit is on disk, but profile changes lacked that mark.
A node that restarted during a split could have served the earlier profile until a link returned.

**Fix.** `PutProfile` and `DeleteProfile` have the mark.

**Cost.** One more flush for each partition in a profile change.

**Test.** `LateWritesTest.aProfileChangeOutlastsARestart` checks the mark, and failed without the fix.
