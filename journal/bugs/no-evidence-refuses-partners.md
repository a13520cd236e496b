# After finalizing, or a restart of all agents, partners' rightful cancels were refused

**Found by.** An independent tester of the fixes of the relay and the border, a model. No release had it.

**How it showed.** A partner whose realm names no network got 5003 for its own visitor's CLR. Every partner got it for [its alerts](rightful-alerts-are-refused.md).

**Cause.** [An earlier fix](partner-rights-are-learnt-at-one-agent.md) took an IMSI with no evidence for a foreign one. The evidence is in memory, and a registration outlives it.

**Fix.** That part is undone. Shared evidence against a partner still refuses it.

**Test.** `BorderTest.aCancelPassesThoughNoAgentRemembersTheVisitorsUlr`.

**Cost.** Until a ULR with the same six digits has been seen, each such partner may cancel the visitor, as in 0.8.0. `BorderTest.anImsiOfWhichNothingIsKnownBelongsToOnePartnerAtMost` is expected to fail. A sound fix needs the evidence on disk.
