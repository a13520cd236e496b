# A full disk left half a line in the audit log

**Found by** an independent tester of the fixes, on real processes.

**How it showed.** The first entry after room returned was glued to half a line, so the file was no longer JSON from there on.

**Cause.** A write that is cut short leaves its first bytes.

**Fix.** After a failed write, and at a start, the file is cut back to its last whole line. The entry is counted as lost, as before.

**Cost.** None. A file that is append-only cannot be cut, and keeps the half line.

**Test.** `AuditLogTest.aLineThatWasCutShortIsNotContinued` covers the start. The failed write was checked on real processes only, with a limit on the file's size.
