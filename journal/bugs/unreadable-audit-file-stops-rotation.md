# An unreadable old file stopped the audit log's rotation

**Found by** an independent tester of fixes, a model, by reading. No release had it.

**How it showed.** In the test below, the log grew past its size.

**Cause.** A rotation first counts the recent lines that it will delete. When that failed, it was skipped.

**Fix.** Such a file counts as one lost line, so the loss is still reported, and the rotation goes on.

**Test.** `AuditFileTest.anOldestFileThatCannotBeReadStopsNoRotation`.
