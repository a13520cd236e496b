# A dead Diameter host of an S-CSCF locked phones out

**Found by** an independent tester of the fixes to Cx, a model, on real processes. It came with [the fix for a second host](second-host-replaces-its-own-scscf.md), and no release has it.

**How it showed.** One host registered three phones and went away. They got new keys, a new number, or a bar that was lifted. The MARs of another host with the same Server-Name got 5012 for all of the 100 s that were watched.

**Cause.** The MAR waited for an RTR that was addressed to the dead host. No copy left, so no silence was counted either.

**Fix.** From level 8 on, the RTR moves to the host that asks, with its count of silences. It stays only if it has been answered, or a copy is under way that no relay has returned. A returned copy may still arrive, so it holds back the SARs of all the S-CSCF's hosts until its time is up.

**Test.** `ScscfNoticesTest.anRtrThatHasFailedGoesToTheHostThatAsks` and `soDoesOneThatARelayHasJustReturnedButNoSaaOvertakesThatCopy` failed without the fix.

**Cost.** A moved RTR takes any route. So if it is ignored, the SAR waits up to 12 s for its last copy, even on a direct connection. A host that serves nobody in a partition can lose its place in the table of S-CSCFs. Its RTRs then stay with it and hold no other host back, as in 0.8.0.
