# A backup key of nonsense was logged as reloaded

**Found by.** An independent tester, a model.

**How it showed.** The process logged a reload, and the next backup was refused.

**Cause.** Reading a configuration checked only that the file could be read.

**Fix.** It parses the key, as a backup does. Each backup still reads the file, so one that is spoiled in place fails backups until it is mended.

**Cost.** A process with such a file no longer starts.

**Tests.** `DeploymentTest.aBackupKeyThatIsNoPublicKeyIsRefused` failed before. `AgentProcessTest.theBackupKeyThatIsNamedNowIsTheOneInUse` had relied on the bug: it now names a sound file, and then spoils it.
