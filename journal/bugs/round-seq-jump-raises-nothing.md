# A round `--seq-jump` raised nothing for the cluster's own export

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** After four reboots, an export was imported with `--seq-jump 1048576`. Every row counted as updated, and no SEQ rose. With 1048575 they did.

**Cause.** The cluster knows a bound that it showed by IND 31 and a mark in the SEQ's low 16 bits, and lets it raise nothing. A multiple of 65,536 left both on.

**Fix.** An SQN with a jump gets IND 0. Only the SEQ is stored, so nothing is lost. That also covers the real SQN that a jump would mark by chance.

**Cost.** None.

**Test.** `MisreadFilesTest.aBoundWithAJumpNoLongerLooksLikeOne`. It failed without the fix.
