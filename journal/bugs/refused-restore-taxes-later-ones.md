# A restore that was refused made every later one count the time since

**State.** A [continuous backup](../continuous-backup.md#bounds) forgets such a restore at its next full backup (`ArchiveTest`). The rest of this note is about the ledger of single files.

**Found by.** An independent tester of the fix in `restore-misses-an-earlier-life.md`, which caused it.

**How it showed.** `hss restore --overwrite` with a read-only token changed nothing. A restore of a fresh backup 45 days later jumped by 316 million, and 10 of 10 cards refused their first vector. No SQN repeated.

**Cause.** The ledger's line is written before the first write, as it must be. No later backup holds that restore, so the rule takes it for a cluster that may have served ever since.

**Fix.** Before the line, the command raises every partition's surcharge to at least 0. That changes nothing, and fails for a read-only token or a partition that takes no writes.

**Cost.** One more call, with one log entry for each partition.

**Tests.** `RestoreChainTest.aRestoreThatMayNotWriteLeavesTheLedgerAlone`, which fails without that call. `RestoredSeqsTest.aRestoreThatMayHaveBeenGivenUpMakesNoHugeJumpUnasked` has the question below.

**The rest only the operator can decide.** A restore may be given up after its line, as when the old cluster comes back. Compare that with one whose cluster was opened, served for 45 days and was then lost.
The next restore sees the same ledger and the same backup in both, and must pass those 45 days in the second. A line at `hss cluster open` would not tell them apart, since a cluster also opens by an edit of
its files, and an overwritten one is open already. Only the operator knows, and can delete the lines. So a jump of 2^28 or more is refused without `--extra-jump`, if the backup was taken after a restore from which it does not descend. The refusal names that restore.
