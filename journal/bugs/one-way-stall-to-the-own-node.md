# A stall in one direction between an agent and its own node failed requests

**Fixed.**

**Found by** an independent tester of the store, a model, in a record under random faults of links, and then with a script.

**How it showed.** A proxy held the bytes from a separate agent to its site's node for 4 s, and passed those that came back. About 0.65 s of that agent's AIRs got 4181 and its ULRs 3002,
though both other sites served. A stall in both directions refused nobody.

**Cause.** The node's heartbeats said that it did not hear the agent. The agent ignored that from its own site, since its own pause draws the same heartbeats. So it went on calling until the node closed the silent link.

**Fix.** It heeds them once they have said so for 200 ms of its own running time. By then it has sent several heartbeats, so a pause cannot be the reason.

**An option that lost.** The tester suggested heeding each heartbeat that did not wait out a pause. But a stop of 160 ms counts as no pause, and with the gap between two heartbeats it is long enough for the node's
word. Calls under way would then leave a sound node, and be in doubt.

**Cost.** Calls wait about 0.4 s in such a stall, twice as long as in a silent one.

**Test.** `OneWayStallTest.aCallUnderWayGoesToAnotherSite` failed without the fix. Its other cases hold the way back, and the agent's own pause.
