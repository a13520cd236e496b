# A late ULR undid the NOR that had ended SMS

**Found by** an independent tester of the core, a model, on real processes.

**How it showed.** A phone had registered over 70 s ago. A NOR ended its registration for SMS, and a failover then repeated an older ULR. SRRs named the MME again.

**Cause.** Only a NOR that reported the phone reachable stamped the row.

**Fix.** From level 8 on, one that ends the registration for SMS does too. Its own copy would then have yielded to that stamp, so a late removal that has nothing left to undo succeeds.

**Cost.** For 70 s after such a NOR, a failover's ULR from another MME gets 3002, as after any other news of the phone.

**Test.** `LateUlrTest.itDoesNotUndoANorThatEndedSms` was expected to fail.
