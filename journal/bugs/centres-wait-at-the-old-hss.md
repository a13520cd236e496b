# SMS centres that wait at the old HSS were not alerted once the range had moved

**Open** for the centres whose requests our agents relay, and a limit for the others. The partial fix below was in 0.7.0, and was [taken out again](../one-owner.md), with its tests.

**Found by** an independent tester of Diameter peers, on real processes.

**How it showed.** While a range was routed, the old HSS answered an SRR with 5550 and stored the centre. The range moved here, and the phone attached. No ALR came.

**Cause.** The old HSS has the list and never sees the phone again. We see the phone and had no list. No command of S6a or S6c reads that list, and no import format has it.

**Fix.** When an agent passes on a 5550, or the success of an RDR for a failed text, it also asks the nodes to list that centre, as for an SRR of our own. The answer does not wait for that.
An RDR's cause is not stored, since we would not hear when a full memory has room again. Only a ULA, a Reset or a change of number then leads to an alert, and empties the list. The centre's retry leads to none, so alerts cannot loop.

**What failed.** The agent's part alone lost a cancel. A waiting centre makes the old HSS's next ULA an entry in the log, and that entry cleared an `hss subscriber cancel` that awaited the range's Reset.
Now such an entry only alerts the centres, if they are all that it concerns.

**Cost.** A query and an entry for each centre that is listed. If the phone attaches at the old HSS, both of us alert the centre.

**Why the rest has no fix.** Before the import there is no row, and an SRR by number and its 5550 need not name an IMSI. A centre with another way to the old HSS is never seen.
The call is made once, and not while half of `maxInFlight` is in use, so a fault or an attach just then loses it too: only holding the answer would close that, and routed requests must not depend on our nodes.
Nor is a centre listed for a phone that is still registered here from before a rollback. Alerting every centre for every phone of a range would need their SC-Addresses, and millions of false alerts. So the manual's step 3 still asks for a retry.

**Tests.** `MigrationTest.theNodesHearOfACentreThatWaitsAtTheOldHss` was expected to fail. Its SRR lacked an SC-Address, and now has one. Today `aCentreThatWaitsAtTheOldHssIsListedHere` is expected to fail.
`DeparturesTest.aWaitingCentreDoesNotEndACancelThatAwaitsTheReset` failed with the agent's part alone.
On real processes, the centres of an SRR and of an RDR each got their two ALRs after the move, and none without the fix. That of a single attempt got none.
