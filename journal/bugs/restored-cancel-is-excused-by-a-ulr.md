# A ULR of the old SIM ended the cancel that a restore had renewed

**Found by.** An independent tester of the fix that renews a cancel only at the MME that was owed it. That fix had caused it, and no release had it.

**How it showed.** Ten SIMs got new keys while their MME was away, and a backup was taken. After the restore that MME sent a ULR for each old SIM. All succeeded, and no CLR came.

**Cause.** Marking a row as revoked makes the cancels that it is owed hold a ULR back. The renewal marked the row first, and owed its cancels afterwards. Its tests only asked who was owed one.

**Fix.** It marks the row last, as the four other callers do.

**Cost.** None beyond [that rule's](reset-comes-before-a-cancel.md).

**Test.** `InsistentCancelTest.whenARestoreHasRenewedThatCancel`.
