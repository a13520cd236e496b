# A delivered text's report made a new SIM's ULR fail

**Found by** an independent tester who checked a record of requests against the promises, on real processes.

**How it showed.** With no fault, a new SIM's ULR waited for its MME to accept the old SIM's cancel. An RDR for a delivered text arrived meanwhile, and the ULR got 3002, in 10 of 10 runs.

**Cause.** Such a ULR may be the old SIM's, so it yields to whatever moves the subscriber's registered index while it waits. The RDR moves that index even when no MME is registered.

**Fix.** If no MME is registered, and the replica's stamps show that only reports have moved the index, the ULR is dated at the last of them and submitted again, within its usual wait. No entry's effect has changed. A registration, a withdrawal or a forgotten stamp still refuses it.

**Cost.** One more entry in that case. A ULR that came with the T flag still yields to the report.

**Tests.** `RevokedSimTest.aUlrThatWaitsDoesNotYieldToADeliveredText` failed before the fix. `butStillToARegistrationBesideThatText` guards the refusal.
