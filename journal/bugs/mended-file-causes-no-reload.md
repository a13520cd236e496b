# Mending a file that a refused reload had named caused no reload

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** A new token file with mode 644 was refused. After the `chmod` that the log asked for, nothing happened.

**Cause.** Only the files of the last good configuration were watched.

**Fix.** The files that the process file names are watched before they are checked.

**Cost.** None.

**Test.** `AgentProcessTest.mendingAFileThatARefusedChangeNamedIsNoticed`.
