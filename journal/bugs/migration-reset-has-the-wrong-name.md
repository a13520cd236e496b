# The Reset of a migration named the wrong HSS

**Found by.** An independent tester of relays and migrations.

**How it showed.** An MME that follows TS 29.272 5.2.4.1.2 confirmed the Reset and marked no phone, so the range got no texts.

**Cause.** It compares the RSR's Origin-Host with that of each phone's ULA, which was the old HSS's.

**Fix.** A Reset with a prefix is also sent in each name of the old HSS: those seen in routed ULAs, and those on the allow list. The way
back now uses `hss reset` too, which covers the phones that registered here.

**Cost.** Each MME gets one more RSR for each such name.

**Test.** `RelayEvidenceTest.aRangeThatHasMovedIsResetInTheNameThatItsMmeHasStored`, which uses new calls and so cannot run on the old code.

**The first fix was incomplete.** Another independent tester moved the MME's connection to a second agent. Each agent used only the names
that it had seen itself, so the command exited 0 without an RSR in the name that counted. An agent now stores each new name in the first
partition, and every Reset takes the names from there, which also outlasts a restart. That is shown by
`MigrationTest.aNameOfTheOldHssIsSentToTheClusterUntilThatHasIt` and `UnlocatedTest.theNamesOfTheOldHssAreKeptForEveryAgent`. A name that
is in no routed ULA and not on the allow list is still unknown to us.
