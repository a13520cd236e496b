# A stall of ours tripped a peer's rate limit

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** After a pause of 0.8 s, about 290 AIRs of a peer at half its limit got 3004.

**Cause.** All that had gathered in the socket counted as one burst at the time of the read.

**Fix.** A sender's credit runs from the earliest time at which the request can have arrived.

**Cost.** None.

**Test.** `PeerTimingTest.whatGathersInAStallOfOursIsNoBurstOfThePeers`.
