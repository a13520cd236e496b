# The export of a folder that spans an upgrade gave SQNs too low

**Found by** an independent tester of backups, a model, before any release.

**How it showed.** 12 of 20 exported SEQs lay 16 million below one that had been issued. Only some partitions had a surcharge, and the full backup was from before finalizing.

**Cause.** Format 4 states only the highest surcharge, which was taken off every row. The changes, in format 5, gave back only the partition's own.

**Fix.** No total falls, so a partition's total at the full backup is at most that of its later changes.

**Test.** `ExportedSeqsTest.anExportAcrossTheUpgradeTakesNoOtherPartitionsSurchargeOff`.
