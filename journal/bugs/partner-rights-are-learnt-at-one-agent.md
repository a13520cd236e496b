# What a partner's HSS may speak of was learnt at one agent, and forgotten at its restart

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** With the MME at one site and the partners at another, a rightful CLR got 5003, and one partner cancelled another's visitor.

**Cause.** Only the process that got a ULR noted its realm. An agent that knew nothing gave the IMSI to every realm without a network in its name.

**Fix.** The agents [share their evidence](../shared-evidence.md). An IMSI of which nothing is known [belongs to nobody](partner-cancels-anothers-visitor.md).

**Test.** `RoutingTrapsTest.everyAgentKnowsAVisitorsRealmAlsoAfterItsRestart`.

**Cost.** It needs level 8. The evidence is lost if all agents restart together.
