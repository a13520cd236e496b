# After a restore, `--resume` skipped the rows that were lost

**Fixed.**

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** A cluster was lost during an import, and restored from an earlier backup. `hss import --resume` exited 0 with 3,000 added, and 501 cards were not stored.

**Cause.** The note of progress named the file, but neither the cluster that had taken its rows nor the options. A trial on a lab, or a resume with `--update`, went wrong in the same way.

**Fix.** The note has the options that decide what becomes of a row, the id of the master key, and the total surcharge, which each restore and waiver raises. `--resume` is refused if any differs.

**A second waiver.** A tester of data, a model, saw in the code that the surcharge was the highest of any partition. A waiver of only some partitions went unseen if others had had more waivers.
Before a played node that lost one partition's rows, `--resume` exited 0 with "20 added", and 16 were stored. That was not run on real processes. The note now has the sum over all partitions, from `GET /v1/surcharge/partitions`. No partition's total falls, so any rise shows in it.

**The OP.** An independent tester of the operator's tools read that the note named the file of `--op-file`, and not its contents. After that file was corrected, a resume would pass over the cards with the wrong OP.
The note now has the OP's check value. `DisturbedImportTest.andAfterItsOpHasBeenCorrected` failed without it.

**Cost.** Two more calls at an import's start. An import starts afresh after a change of master key, or if an earlier release wrote its note.

**Test.** `OperatorTest.anImportNamesBadLinesResumesAndUndoesNothing`, which now takes its note from a real import, and fails if the note's options and cluster are not compared. `DisturbedImportTest.aResumeSkipsNoRowThatASecondWaiverLostInAnotherPartition` failed without the sum.
