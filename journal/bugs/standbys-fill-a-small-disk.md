# Standbys fill a small disk again and again

**Found by** a tester, which was a model, on real processes of 0.9.0.

**How it showed.** With 800,000 subscribers in 96 partitions, a node had 36 MiB free, and standbys were turned on. It accepted more than fit, found its disk full, took no changes, dropped all standbys, and began again: 9 times in a minute, in both of two runs.

**Cause.** `Partitions.fits` went by `Vitals.roomBytes`, which is measured every 2 s, and took off only the copies that were still loading. Those that had ended since the measurement counted for nothing. Once the disk is full, `Arrivals.watch` discards them all, and `Standbys.tick` retries after 3 s. By calculation, large partitions arrive too slowly for this.

**Fix.** A copy is taken off the room until it has been on disk for 4 s, by when a measurement has seen it. On real processes the disk then never filled, in two runs. Without the fix it filled once and 8 times.

**Cost.** It may be counted twice for up to 4 s, so a node with little room takes its standbys more slowly, and a rebuild there may wait that long. A measurement that is over 2 s late can still miss a copy.

**Test.** `RoomForStandbysTest.andToOneThatIsMeasuredEveryTwoSeconds` failed before. It shows the standbys that exceed the room, and does not go on to the full disk.
