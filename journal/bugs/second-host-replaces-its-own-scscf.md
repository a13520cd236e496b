# An S-CSCF's second Diameter host got it an RTR

**Found by** an independent tester of Cx and Sh, a model, on real processes.

**How it showed.** A refresh or a MAR with the same Server-Name and another Origin-Host sent the first host NEW_SERVER_ASSIGNED, 6 of 6 times.

**Cause.** Assignments compared names, and notices compared hosts.

**Fix.** From level 8 on, a replacement needs both to differ (TS 29.228 8.1.1). The second host also waits for an RTR to the first, as long as the partition's table of S-CSCFs still has that host under this name.

**Test.** `ScscfNoticesTest.anScscfIsNotReplacedByItsOwnSecondHost` and `thatHostWaitsForTheRtrOfTheFirst` failed without the fix.
