# After finalizing, or a restart of all agents, partners' rightful cancels were refused

**Found by.** An independent tester of the fixes of the relay and the border, a model. No release had it.

**How it showed.** A partner whose realm names no network got 5003 for its own visitor's CLR. Every partner got it for [its alerts](rightful-alerts-are-refused.md).

**Cause.** [An earlier fix](partner-rights-are-learnt-at-one-agent.md) took an IMSI with no evidence for a foreign one. The evidence is in memory, and a registration outlives it.

**Fix.** At first we undid that part, since no setting could give a network to a partner behind a hub. That [let one partner cancel another's visitor](partner-cancels-anothers-visitor.md). A route now has `plmns`, and a partner that they name needs no evidence.

**Test.** `BorderTest.aRoutesNetworksLetACancelPassThoughNoAgentRemembersTheUlr`.

**Cost.** A partner that no setting names is refused as described above, now on purpose.
