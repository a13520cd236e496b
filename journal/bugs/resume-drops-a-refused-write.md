# `resume` dropped a kept write, and said that it was applied

**What happened.** A review of the code predicted it, and a tester, a model, showed it. A bar with a new profile was set aside, and that profile was deleted. `hss partition resume` exited 0, and the bar was gone.

**Cause.** `Quarantine.resume` removed the entry whatever its answer, but for one refusal.

**Fix.** A put or a deletion that is refused, and any entry that is answered busy, stays kept. The command gives the refusal, goes on with the other subscribers, and exits 1. Until an upgrade is finalized the entry must go, as it does at 0.9.0's replicas, but the command says so and exits 1.

**Cost.** A write that was sent twice while the partition halted is kept twice, and the second needs `--discard`.

**Test.** `PoisonTest.aKeptWriteThatIsRefusedStaysUntilItsCauseIsGone`, and the system test `keptWritesThatAreRefusedStayAndEachIsNamed`.
