# From a backup of format 4, `--only` missed a waiver

**Found by** us, in reading our own rule. It was never shown on real processes.

**Cause.** The format states only the highest total. A partition that had less, and then a waiver of its own, seemed not to have risen. A subscriber that this waiver lost came back without its 2^24.

**Fix.** Each partition had at least the total of the last restore into its cluster that a note or the ledger shows. `--only` adds the rest of the stated total, and prints that.

**Cost.** Listed cards can rise by a waiver that they have had, or by the whole total if the note has been pruned.

**What failed.** For a folder we first read only its notes. An independent tester, a model, showed that each undo then added the whole jump of an earlier restore from a single file. The ledger beside the folder now counts too.

**Test.** `RestoredSeqsTest.inFormat4ItRisesByAnyWaiverThatItsPartitionMayNotHaveHad`.
