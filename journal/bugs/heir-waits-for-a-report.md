# A site's failure during a move still left partitions with no owner

**Found by** two independent testers, of the operator's tools and of recorded requests, who tried the [first fix](move-left-changes-on-one-disk.md) on real processes.

**How it showed.** While a moved partitions, b was frozen or its disk hung. One or two partitions had no owner until b was well again. Nothing was lost.

**Cause.** The bequest stood in only for a report that was missing. b, the owner, had already reported, and named entries that still waited for its flush. The new replica would not vote for c, which lacked them, and b could never send them.
A bequest that came after both reports was also ignored.

**Fix.** A report is only a bound on what the former replica acknowledged, and the bequest has it exactly. So an heir goes by the bequest alone, whenever that comes.

**Cost.** None. An heir that restarts has lost the bequest, and goes by the reports again.

**Test.** `MoveTrapsTest.theOtherTwoSitesGoOnWhenABusyOwnerFailsAfterItsReport`. Its first version hung the disk too early: b then could not store the new generation, never reported, and was excused.
