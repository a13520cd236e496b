# A restore forgot the cut-offs that waited for a range's Reset

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After a restore, the Reset of a migrated range cancelled none of three SIMs that had been barred, deleted or given new keys.

**Cause.** A backup held only cut-offs that were owed to a named MME.

**Fix.** From level 8 on, two reserved names stand for the MMEs that the Reset will find. A restore marks those rows again.

**Cost.** Every SIM that was cut off before it ever registered takes one more entry in a restore.

**Test.** `RestoredRowsTest.theCutOffsThatAwaitedARangesResetStillDo`. A backup still lacks the old HSS's names, and which rows it has had.
