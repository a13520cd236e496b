# A PUR gets 3004 beside a NOR, a delivered text or a ULR

**Open.** No fix was tried.

**Found by.** An independent tester of the audit, in each of three runs with 2,000 requests a second.

**How it shows.** With no fault, a PUR gets 3004 if a NOR with ready-for-SM, an RDR for a delivered text or its MME's ULR overlaps it.
The audit reports the case of the ULR as a known issue, and fails on the other two.

**Cause.** A PUR yields to any registration made since it arrived, and such a NOR or RDR counts as one.

**Test.** `YieldingPurTest`, whose three cases are expected to fail.
