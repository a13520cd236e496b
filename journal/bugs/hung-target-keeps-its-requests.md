# A request at a hung target did not fail over

**Found by.** The developers, who are models. It was a known issue of 0.8.0.

**How it showed.** It got 3002 after 10 s, though the route had another target.

**Cause.** Only a closed connection gave its requests back.

**Fix.** A request whose route has another target leaves a connection that has said nothing, not even a DWA, for 4 s. A ULR leaves after 1.5 s, since it may not be sent after 2 s.

**Cost.** If the other target is down, a pause of that length now gives 3002. The hung server may still execute its copy when it wakes.

**Test.** `RelayFailoverTest.soDoesOneAtAPeerThatHangs`.
