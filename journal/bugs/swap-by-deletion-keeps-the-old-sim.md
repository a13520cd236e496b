# A SIM that was swapped by a deletion kept its service

**Found by.** An independent tester of the rule that holds a revoked SIM's ULR back. No release had that rule.

**How it showed.** Before a migration's Reset, five subscribers were deleted and added again with new keys. Their MME's ULRs for the old SIMs, 3 s later, all succeeded, and no CLR ever came. After 16 s they were held back rightly.

**Cause.** A row's stamp has two meanings: its last ULA, and the last change that stragglers may not undo. The deletion set it, so the cancel seemed to follow a recent ULA, and such a cancel holds no ULR back.

**Fix.** The stamp of a row that has never registered is not taken for a ULA.

**Cost.** None.

**Test.** `InsistentCancelTest.whenTheSimWasJustSwappedByADeletionBeforeItsRangesReset`.
