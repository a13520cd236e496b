# Backups stayed under a retired key

**Found by.** An independent tester of the operator's tools.

**How it showed.** After `backupKey` was pointed at a new file, the process logged a reload, but only the old private key opened the next
backup.

**Cause.** The path was given to the backup route once, at the start.

**Fix.** A reload passes the path on, and each backup asks for the present one.

**Cost.** None.

**Test.** `AgentProcessTest.theBackupKeyThatIsNamedNowIsTheOneInUse`.
