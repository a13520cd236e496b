# A change of homePlmns missed attached phones

**Found by** an independent tester of the clients, a model, on real processes.

**How it showed.** A reload swapped two networks in `homePlmns`. A ban on roaming then spared the phone that was now abroad, and cancelled the one at home.

**Cause.** The agent judged each ULR once, and the nodes kept that verdict.

**Fix.** From level 8 on, the agents log a new list in every partition, and again once their earlier ULRs have ended. A sweep then judges each phone by the network of its last ULR, which the row already had. Any other change of a row judges it first.

**What failed.** At first any reload did that at once, so one mistaken file swept all sites. A start did nothing, for fear of a stale file, so a change by restarts was missed. Now both wait until all agents in reach, at two sites or more, have the same list. Each partition keeps its last list, so a plain restart costs only two queries there.

**After a restore.** A phone that a restore had located at home had no network until its next ULR, so the sweep missed it. Format 6 holds the network with the MME, which costs a phone no byte. The restore also judges it, since the new cluster's list may differ.
A phone with no network, from an earlier backup, is taken for a roamer in an unknown network once any network but its IMSI's leaves the list. That state existed for ULRs from before level 7. It costs an IDR, or one attach if the phone may not roam everywhere. A list that only grows costs nothing.

**Cost.** Two sweeps of all rows for each change, and an IDR for each phone that changes sides.

**Tests.** `TariffsTest.aBanGoesByTheNewHomePlmns` and `aNetworkThatLeavesHomePlmnsGetsItsAgreement`, `HomeNetworkTest` and `RestoredNetworksTest`. They replace an expected failure, which asked for the network in a field that this fix does not need.
