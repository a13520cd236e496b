# Only one other agent was asked for a host

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** A server had Gx at one site and Rx at another. All requests of one application from the third site got 3002.

**Cause.** One agent's failure to send counted as the end of that host.

**Fix.** The request is offered to each agent that lists the host, before the next host is tried.

**Cost.** Each agent that is asked in vain costs a round trip.

**Test.** `RoutingTrapsTest.everyAgentThatHasAHostIsAsked`.
