# A node with a hung disk takes 20 s to stop (open)

**Found by** a tester, which was a model, on real processes of 0.9.0.

**How it showed.** SIGTERM ended the node after 20.5 s, in 2 of 2 runs, where the manual said 10 s. With a sound disk it took 0.8 s.

**Cause.** `Farewell.tick` ends with a wait for a flush, which has no limit. Only `Threads.stop` ends it, after the 20 s that leave room for hand-overs to standbys.

**The fix to try.** Limit that wait. A node that exits without its last flush is one that was killed.

**Test.** `OpenSecondFaultsTest.aNodeWhoseDiskHangsStopsWithinTenSeconds` is expected to fail.
