# A refused request made an SMS relay the target of a route

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** One SRR in the old HSS's name got 5003, and from then on all routed AIRs went to the relay that had sent it.

**Cause.** A host was remembered behind a connection before its request was authorised, and the oldest connection that led to a host was
used, whatever its roles.

**Fix.** Hosts are learnt only once authorised. A route's target is reached by its own connections alone. Another HSS's requests prefer the
host's own connection, and need the role on the connection that they leave by.

**Cost.** None.

**Test.** `RoutedGuardsTest.aRefusedRequestDoesNotMakeItsRelayARoutesTarget`, `RoutedGuardsTest.anSmsRelayCannotDrawTheCancelsOfAnMme`.
