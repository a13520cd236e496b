# An agent that woke from a pause relayed stale ULRs and CLRs

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** The site with the next hop's connection was paused for up to 16 s. As it resumed, the old HSS got a superseded ULR, and an MME got a CLR behind the ULA of its newer registration.

**Cause.** A request between agents had no deadline. Its sender gave it up after 0.7 s, but the other agent still read it from its socket. Nor did anything check the age of another HSS's request, or of one that was sent again.

**Fix.** Each relayed request has a last moment at which it may leave: 2 s for a ULR or CLR, and 10 s for the rest. Each attempt at another agent has a shorter one, in that agent's clock, and the first agent fails over only when that has passed. A ULA waits while another agent can still send an earlier notice for its phone and MME. A ULA that takes over 2 s from one agent to the other becomes 3002. See [the design](../deadlines-between-agents.md).

**Test.** `RoutingTrapsTest.anAgentThatWakes...`, and `aUlrIsNotSentAgainAfterAPauseOfOurs` and `aCancelThatHasWaitedInOurSocketIsNotPassedOn` in `RelayFailoverTest`.

**Cost.** The deadline between agents needs level 8. When an agent is killed, the requests that it had fail over after about 0.7 s, and no longer at once. A ULR or CLR whose connection dies after 2 s gets 3002 in place of a second attempt.
