# Standbys fill a small disk again and again (open)

**Found by** a tester, which was a model, on real processes of 0.9.0.

**How it showed.** With 800,000 subscribers in 96 partitions, a node had 36 MiB free, and standbys were turned on. It accepted more than fit, found its disk full, took no changes, dropped all standbys, and began again: 9 times in a minute, in both of two runs.

**Cause.** `Partitions.fits` goes by `Vitals.roomBytes`, which is measured every 2 s, and takes off only the copies that are still loading. Those that have ended since the measurement count for nothing. Once the disk is full, `Arrivals.watch` discards them all, and `Standbys.tick` retries after 3 s. By calculation, large partitions arrive too slowly for this.

**The fix to try.** Give each measurement the time at which it began, and take off every copy that was not yet on disk by then.

**Test.** `OpenSecondFaultsTest.andToOneThatIsMeasuredEveryTwoSeconds` is expected to fail. It shows the standbys that exceed the room, and does not go on to the full disk.
