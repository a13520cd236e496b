# A routed request went to the first HSS, though it named the second

**Found by** an independent tester of Diameter peers, on real processes.

**How it showed.** The second HSS of a route registered phones while the first was down. Their MME then named it in each request. Once the first was back, those went to the first, which answered 3002.

**Cause.** A route's peers were always tried in their order. RFC 6733 6.1.5 sends a request to the peer that it names.

**Fix.** A named peer of the route is tried first.

**Not changed.** While the named one is down, the request goes to the other and keeps its Destination-Host, as RFC 6733 5.5.4 has it. That HSS may refuse it.
Taking the name out would let an HSS that lacks the subscriber answer 5001, which is permanent.

**Cost.** A route with several peers sorts them for each request.

**Test.** `MigrationTest.aRequestGoesToTheHssOfItsRouteThatItNames`, which failed without the fix.
