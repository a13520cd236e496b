# After a pause of half a second, a node took itself for cut off

**Found by** an independent tester who checked a record of requests, on real processes.

**How it showed.** After about one pause in six, of 0.5 to 0.9 s, the site failed every ULR under way, and refused new ULRs and SRRs for a moment.

**Cause.** The heartbeats that queue up in a pause say that the node is not heard. A replica allows 0.2 s for that, but counted them by the real clock, so the pause itself had used them up if it read those heartbeats before its next tick.

**Fix.** It counts in listening time, as the links do. So does its wait for an owner.

**Cost.** A node that is starved of CPU and also cut off refuses a little later.

**Test.** `ShortAbsenceTest`. In the simulator no request failed even without the fix, so the test also demands that the replica goes on calling itself ready.
