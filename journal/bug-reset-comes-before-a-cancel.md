# A Reset let a replaced SIM register before its cancel was owed

**Found by** an independent tester of provisioning, on real processes.

**How it showed.** After a restore from a backup that named no MME, a subscriber got new keys. Its MME followed the RSR with a ULR, which needs no vector. No CLR ever came.

**Cause.** `hss reset` listed the connected MMEs only after its round. By then the ULR had located the phone.

**Fix.** It lists them before the first RSR too.

**Left, not tried.** A ULR ends every debt to its MME. So a ULR of the old SIM that comes before the CLR has been written still keeps it registered, as does one from an MME that
is first seen during the round. Closing that takes a mark on the row that its first ULR must be cancelled. Until then, repeat `hss subscriber cancel` after the Reset.

**Test.** `BehindRelaysTest.theMmesOfAResetAreKnownBeforeItsFirstRequest` covers the list. The order of the two steps has no test in the project; the tester's script checked it.
`UnlocatedTest.aCancelForNewKeysOutlastsAUlrOfTheOldSim` is expected to fail.
