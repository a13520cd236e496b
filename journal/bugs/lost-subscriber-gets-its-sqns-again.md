# A subscriber that a restore or a waiver lost got the same SQNs again

**Found by.** A reader of the code who had not written it. An independent tester of sequence numbers found the same after a waiver.

**How it showed.** A subscriber was added after the backup, and by the same PUT after the restore. It got SEQ 1, 2 and 3 on IND 0 both times.

**Cause.** A jump raised only the rows that had survived. A new row's offset subtracts the epoch, which cancelled a waiver's jump exactly.

**Fix.** Each partition keeps a surcharge: the sum of the jumps of its restores and waivers. Every write's `sqn` is raised by it, and a backup holds it. A restore
sets it before its first row, and takes the backup's own off each row, so that no jump counts twice. Rows that reach a restoring cluster before the restore rise with it.

**Cost.** A new SIM cannot be told from a lost one, so it starts at the surcharge: 12.5% of Δ or more for each restore, and 6% for a waiver. Beyond Δ, it refuses
its first vector and attaches by a resynchronisation. An operator who has replayed everything can end the surcharge. Backups are of version 3.

**What is left.** A cluster that an earlier release restored has no surcharge for that restore.

**Test.** `LostHistoryTest`, and `RestoreChainTest` on real processes.
