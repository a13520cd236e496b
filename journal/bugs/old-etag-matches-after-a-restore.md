# An ETag from before a restore could match a different, restored record

**Found by** a review of the design by someone who did not write it. It was not shown on real processes.

**Cause.** A backup has no versions, so each restored subscriber began again at 1.

**Fix.** A new record's version begins at a multiple of 100,000 that follows from the partition's total surcharge, which each restore raises above that of every earlier life.
Putting versions into the backup would not have done: the lost history went on from them.

**What remains.** A subscriber with over 100,000 writes in one life can reach the next life's versions. A waiver that dropped changes [also took their versions back](etag-recurs-after-a-waiver.md).

**Cost.** Versions in a restored cluster are large numbers.

From level 7 on, [a hash of the record](etag-recurs-after-a-restore.md) takes the place of this fix.

**Test.** `LateWritesTest.earlierEntriesStillLiftVersionsAfterARestore`.
