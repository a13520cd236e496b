# A peer that stayed under 50 ms was never missed

**Found by** CI, in which `PeersInConsoleTest` once waited in vain for `PEER_DOWN`. A reviewer of the code, a model, named the cause.

**Cause.** An agent lists its connections every 50 ms. The test's MME lived for one CER and two ULRs on links of 2 ms, which can fall between two polls.

**Fix.** `Peers.describe` also reports each connection that has opened since the last poll, though it has closed again. Noting it only in this agent's `PeerSightings` was the first idea, but the other sites learn of peers from the same list, and would have missed it.
The test also replaces its watched files in one step now, so that no reload reads half of one.

**Cost.** Other agents believe in such a peer for one poll, as they do after any close.

**Test.** `BaseProtocolTest.aPeerThatComesAndGoesBetweenTwoPollsCountsAsGone` failed without the fix. That the failure in CI had this cause is an inference: it was never reproduced.
