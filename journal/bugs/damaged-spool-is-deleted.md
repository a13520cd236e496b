# A damaged spool was deleted with its sound batches

**What happened.** A review of the code predicted it, and a tester, a model, showed it. One byte of a killed node's spool was changed. After its start, 11 of 11 later batches were in no file, though they were the last copy.

**Cause.** A start reads the spool up to the first damage, and deleted it before any shard set its files aside. It did the same if a shard's receipt or segment was too damaged to take its batches.

**Fix.** A spool that could not be drained whole gets a second name, as segments do. It goes at the first start that finds no shard's files set aside. That costs 4 MiB for each shard.

**Test.** `SpoolTest.aSpoolThatCannotBeDrainedIsKept`.
