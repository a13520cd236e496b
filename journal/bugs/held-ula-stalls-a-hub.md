# One held ULA stalled every answer of a hub

**Found by.** An independent tester of the fixes of the relay and the border, a model. No release had it.

**How it showed.** While a partner's IDR was open at an MME of another site, that phone's ULA delayed other MMEs' AIRs by up to 1.5 s.

**Cause.** The ULA [waited for the IDR's outcome or deadline](../deadlines-between-agents.md), long after the IDR had left, and its connection waited behind it.

**Fix.** The other agent says when such a request has left. Below level 8 there is no deadline, so nothing waits.

**Test.** `RoutingTrapsTest.aUlaDoesNotWaitForANoticeThatHasLeftAnotherAgent`.

**Cost.** One more parcel for each request of another HSS that crosses agents, from level 8. The connection can still wait one round trip, or about 1.6 s if the other agent stands still.
