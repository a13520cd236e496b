# A folder that spanned a finalize restored without the requests that were owed

**Found by** an independent tester, a model, on real processes.

**How it showed.** A follower ran while an upgrade to level 8 was finalized. A restore of its folder lacked the CLRs, RTRs and PNRs that had been owed since before that.

**Cause.** A new level adds to what a backup holds of a row. But pieces have only the rows that change, so the others stayed as the old level had written them until the next full backup.

**Fix.** The cursor holds the lowest level of any partition at the start of its full backup. Once all are higher, each piece calls for a full backup, and the follower takes one while its changes go on. No level needs code of its own for this.
The agent's level would not do, since a partition rises a moment later. A cursor of 0.8.1 counts as level 8, so the finalize to 9 also mends a folder that spanned the one to 8.

**Wrong guess.** We took that for the whole cause, and the test still failed. A backup holds a cancel once a copy of it has failed, and level 7 left no such mark. So the rise to level 9 marks every cancel that is owed.

**Rejected.** To refuse the cursor would work with any follower. But it leaves a gap as long as a full backup, in which far cards get no vectors.

**Cost.** One full backup at each finalize. Until it ends, the folder holds what the old level did. A follower of 0.8.1 waits for its usual one.

**Tests.** `FinalizedFolderTest`, and `RestoredRowsTest.soIsACancelThatFailedBeforeLevel8`.
