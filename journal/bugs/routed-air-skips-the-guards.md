# Routed requests skipped the check of the serving network

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** A partner's MME got vectors for our own network from the old HSS, through us.

**Cause.** The routed path checked roles alone. It also left out `maxRequestsPerSecond`, as the manual said.

**Fix.** Both paths go through `Transactions.authorise`, and both count against the rate. A routed request is refused if an AVP that the
guards read is repeated or unreadable.

**Cost.** Routed requests now use up their sender's rate.

**Test.** `RoutedGuardsTest.aRoutedAirIsHeldToItsSendersNetworks`, `RoutedGuardsTest.routedRequestsAreHeldToTheirSendersRate`.
