# Replicas diverged after a snapshot, and one site routed texts to the replaced MME

**Found by.** An independent tester who checked a record of clients' requests. The fix for alerts whose number is lost had caused it, and no release had it.

**How it showed.** Two SMS centres were owed alerts, a site was rebuilt, and the subscriber was deleted. That site then routed 20 of 200 other phones to their replaced MME, and `hss audit` said that they differ.
One run of `ChaosTest` also had acknowledged ULRs that were not in force, after a wipe and a reboot. Its data was gone, and two repeats on the same code passed.
A second tester then logged digests of each replica's state under chaos. Before the fix the notices differed in 4 of 4 runs, and one broke the same four promises. After it they differed in 0 of 3.

**Cause.** `onNumberLost` gave each alert a new id in the order of a hash chain, which a snapshot does not keep. With the ids swapped, one replica gave out an id more than the others, settlements ended
the wrong copies there, and it refused ULRs that the others applied. Thousands of simulated runs had passed, so they do not reach this. `hss audit` compares no notices, and saw nothing in three of those four runs.

**Fix.** `OwedNotices.of` lists a subscriber's notices in an order of their own.

**Cost.** None seen.

**Test.** `MessageWaitingTest.alertsForALostNumberGetTheirIdsWhateverTheTablesOrder`. A first test, which only reloaded a small table, passed without the fix: that keeps the order.

`ReplicaAgreementTest` guards the whole kind. It applies random commands of every kind to two replicas, one of which keeps coming back from a snapshot, and compares answers and state after each.
It caught this bug put back (seed 0), and snapshots that drop `forgottenIndex`, the unheard rows or the denied requests. It missed one that drops a sweep's end rows, since one step covers its four
subscribers. Its first difference was a false alarm: the generator claimed a notice that had a live copy, which no replica does.
Then 20,000 seeds passed, but its ULRs' keys were so small that no row counted as registered. That showed only when it missed [a crash](alert-for-a-deleted-subscriber-stops-nodes.md) that it should have found.
