# In a rollback, our cancel of the former MME hit a phone that had returned

**Found by** an independent tester of our fixes, a model, on real processes. No release had it.

**How it showed.** A range had gone back, and a phone left its MME and returned by the old HSS. Our CLR reached that MME after the ULA of the return, in two ways:

- A node, or the MME's connection to it, stood still for a second or two, and the return took another site.
- The MME's site was cut off, so the CLR was held back and no node heard of the return. The rollback's Reset had already run, so the CLR went out when the range came here again.

**Cause.** The [fix of the missed cancel](change-of-hss-cancels-no-mme.md) let each routed ULR wait for our CLR to its MME. But it left anyway when the nodes refused, or said nothing for a second.

**Fix.** That part is undone: a routed ULR owes no cancel, no CLR passes a route, and no routed ULR waits. Any bounded wait has the same hole. See [the other ways](../cancels-across-two-hsses.md).

**Cost.** The MME that a phone leaves in a rollback kept an unused context again, as in 0.8.0, until the CLR was made to ask the agents.

**Wrong guess.** We took the first way for a limit of agents that are cut off. And the simulator's story missed the second, since it ran the rollback's Reset after the split.

**Tests.** `RollbacksTest.onlyTheReportOf081OwesACancelWhichIsMarkedAsParting` and the simulator's `RollbackTest.aPhoneThatLeavesAndReturnsByTheOldHssIsNotCancelledAfterThat`.
