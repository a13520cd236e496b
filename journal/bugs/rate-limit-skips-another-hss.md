# maxRequestsPerSecond did not hold for another HSS

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** With a limit of 100, all 10,000 IDRs of a partner reached an MME in 1.1 s.

**Cause.** The rate was checked at the gates, and another HSS's requests pass none, since they must keep their order.

**Fix.** They count against the rate of their connection's peer, and the excess gets 3002.

**Test.** `HubTest.theirRequestsAreHeldToTheHubsRate`.

**Cost.** All HSSs behind one hub's connection share its rate, and cancels count too.
