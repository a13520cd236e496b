# A list through an agent of 0.7.0 ignored its filters

**Found by** an independent tester of upgrades, a model.

**How it showed.** `hss subscriber list --barred true` listed everybody, with exit 0.

**Cause.** That release passes over parameters that it does not know.

**Fix.** Before a list with filters, the command makes a call that came with them, and stops if the agent lacks it.

**Cost.** One more call for each such list.

**Test.** `SubscriberListsTest`, with a played agent.
