# A node's pause of 0.8 to 1.1 s fails the ULRs that came meanwhile (open)

**Found by.** An independent tester who checked a record of clients' requests.

**How it shows.** 13 of 16 such pauses gave up to 49 first attaches a 3002. Pauses of 0.5 s failed none.

**Cause**, by reading. `Follower.onAppend` sets the owner's clock from appends that waited out the pause, so a forward looks twice as old as it is, and the owner declines it.

**State.** Not tried. An agent [leaves such samples out](bug-agent-stall-fails-its-airs.md), and a follower could too.

**Test.** `ShortAbsenceTest.aPauseOfASecondCostsNoUlr`, expected to fail.
