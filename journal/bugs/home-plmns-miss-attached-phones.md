# A change of homePlmns missed attached phones

**Found by** an independent tester of the clients, a model, on real processes.

**How it showed.** A reload swapped two networks in `homePlmns`. A ban on roaming then spared the phone that was now abroad, and cancelled the one at home.

**Cause.** The agent judged each ULR once, and the nodes kept that verdict.

**Fix.** From level 8 on, an agent whose reload changes the list logs it in every partition, and again once its earlier ULRs have ended. A sweep then judges each phone by the network of its last ULR, which the row already had. Any other change of a row judges it first.

**What was not done.** An agent that *starts* with another list tells nobody, since one stale file would then cancel a whole network's phones. And a phone that a restore has located at home has no network until its next ULR.

**Cost.** One sweep of all rows for each such reload, and an IDR for each phone that changes sides.

**Tests.** `TariffsTest.aBanGoesByTheNewHomePlmns` and `aNetworkThatLeavesHomePlmnsGetsItsAgreement`, and `HomeNetworkTest`. They replace an expected failure, which asked for the network in a field that this fix does not need.
