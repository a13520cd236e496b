# In a rollback, a short stall sent our cancel to the MME that the phone had returned to

**Found by** an independent tester of peers, on real processes.

**How it showed.** A range was routed back. Phones left their MME by the old HSS, and returned 50 ms later, while the links between the sites stalled for 0.3 s. 33 of 480 were then cancelled at that MME.

**Cause.** Both reports of the old HSS's ULAs were stragglers. The first cancelled the MME, and its erasure stamped the row. The second was ignored for that stamp, yet answered as done, so the agent stopped holding the CLR back.

**Fix.** Only a registration here can make a report too late. And such a report is no longer ignored: like a repeated one, it ends the cancel that its own MME is owed.

That left 4 of 480. We took the cause to be that the report's answer overtakes a CLR which a lagging replica still sends, and did not trace it. The agent now holds CLRs back for 2 s more, which is such a copy's deadline.

**Cost.** A rightful cancel in those 2 s is repeated later. There is one only if the route has just been taken out.

**Test.** `DeparturesTest.aPhoneThatLeavesAndReturnsInAStallIsNotCancelled` and `MigrationTest.norDoesItGetACopyThatALaggingReplicaSendsAfterThat`.
