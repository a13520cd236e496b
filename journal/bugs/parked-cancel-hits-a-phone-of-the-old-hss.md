# After a rollback in a split, a parked cancel hit phones that had returned by the old HSS

**Fixed** by [one owner at a time](../one-owner.md): while a route stands we send no cancel for it. `MigrationTest.norDoesItGetOneFromAnAgentThatHasRestarted` was expected to fail, and `RollbackTest` is new. The rest of this note is about 0.7.0, whose repeated reports are gone.

**Found by** an independent tester of peers, on real processes.

**How it showed.** Ten phones left an MME at a site that was cut off, so their CLRs were parked. The range's route was put back, and they returned to that MME by the old HSS. When the split healed, all ten were cancelled.

**Cause.** Only the agent's report of the old HSS's ULA ends that debt. It was sent once, and a lone site refuses it.

**Fix.** The agent repeats the report until the nodes have it, and meanwhile writes no CLR for that phone and MME. A repeat only ends the debt. It erases no registration, since the phone may have made a newer one here.

**Test.** `MigrationTest.anMmeThatTheOldHssHasAcceptedGetsNoCancelWhileTheNodesCannotBeTold` and `UnlocatedTest.lateWordOfSuchAUlrOnlySparesItsMme`. `MigrationTest.norDoesItGetOneFromAnAgentThatHasRestarted` is expected to fail.

**Still open.** The reports are in the agent's memory, at most 65,536 for each thread, and are dropped if the route is taken out again first. After a restart, or from another agent in the moment before the repeat, the CLR still goes.

**Tried, and undone.** The agent passed the old HSS's ULA on only once the nodes had the report, and otherwise answered 3002. The expected failure then passed. But on real processes a lone site
refused the first routed ULR, though the old HSS had accepted it. Nine agent tests failed too, since each expects a routed ULA without the nodes. A route is put back when this cluster is in trouble,
so that would shut the whole range out just then, to spare a few phones one detach.

**Why no fix keeps every promise.** An agent that reaches no node has nowhere to store that it passed a ULA on. After its restart, the cluster looks the same whether the phone has returned to that MME or not.
One case must have the CLR and the other must not. So either routed requests depend on our nodes, or an owed cancel is not sent, or this stays.
Keeping the reports at the lone site's nodes too would narrow it to a restart of both, or a lone agent. That was not built.
