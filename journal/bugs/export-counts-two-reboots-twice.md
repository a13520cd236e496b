# A folder's export counted the step of two reboots twice

**Found by** an independent tester of backups, a model.

**How it showed.** Exported SEQs lay 1,114,112 above those that the cluster showed. An import took them for used ones and raised every card, and a follower that was down then held them.

**Cause.** The step raises both the partition's bound and its total surcharge, and the export added both rises.

**Fix.** It adds only that part of the bound's rise which the total's lacks.

**Test.** `ExportedSeqsTest.anExportCountsTheStepOfTwoRebootsOnce`.
