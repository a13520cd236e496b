# A complete restore exited 1 if a swap had been under way

**Found by** an independent audit of backups, by a model.

**How it showed.** Scripts took such a restore for a failure, and its customer had no service until the operator repeated the swap.

**Cause.** The restore wrote both SIMs as the backup had caught them, and left it at that.

**Fix.** It repeats the swap of every SIM that it has restored as swapping, and fails only if that is refused.

**Cost.** One call for each.

**Test.** `WholeRestoreTest.aSwapThatTheBackupCaughtHalfwayIsFinished`.
