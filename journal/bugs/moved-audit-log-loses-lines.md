# Lines were lost in silence once the audit log had been moved away

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** After `audit.log` was compressed or moved to another disk, bars got 200, no file had their lines, and no loss was counted.

**Cause.** The agent wrote on into the unlinked file, and looked for it only after 100 MB.

**Fix.** Before each line it compares the file at the path with the one that is open. Its own rotation now reopens in the same way.

**What went wrong on the way.** Lines that were still queued behind a hung disk then made the file again after the log had been closed. A close now drops and counts them.

**Cost.** One `stat` for each line; not measured.

**Test.** `AuditFileTest.aLogThatIsTakenAwayOrReplacedLosesNoLaterLine` failed without the fix.
