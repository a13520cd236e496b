# A chain of restores doubled its jump each time

**Found by.** Suspected by an independent tester, and then run on real processes.

**How it showed.** Six labs, each restored from a backup of the one before, within minutes. The jumps were 34, 67, 134, 268 and 537 million. After the fourth, an idle card was 1.88 Δ behind.

**Cause.** To allow for clocks, the rule counted every restore from an hour before a backup on, though the backup already held those jumps. It also added
the jumps of other backups' restores to one another, so restoring two backups in turn grew as the Fibonacci numbers do.

**Fix.** The ledger notes when a restore has ended, and when a backup began by the same clock. A restore that ended first adds nothing. Any other
reaches only its own jump above what had been issued when its backup was taken. The same six labs now jump 33.6 million each time.

**What failed.** On paper, one level for each life, with each restore a step above the highest. A backup from a branch that was given up can lie further above its level than the
backup being restored, so that would repeat SQNs.

**Cost.** One more line in the ledger for each restore. Restores by earlier releases have none, and count as before.

**Test.** `RestoreChainTest`; in `RestoreRuleTest`, the chain, the two backups in turn, and 20,000 random histories.
