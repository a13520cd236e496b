# After an agent's stall, all the AIRs of the stall could get 4181

**Found by.** An independent tester who checked a record of clients' requests.

**How it showed.** A separate agent was stopped for 1.7 s. In about one stall of five, every AIR that had come meanwhile got 4181, and the nodes counted as many expired calls.

**Cause.** The agent dates a call by the node's clock, which it learns from the last heartbeat. One that was read just before the stall and handled after it made that clock 1.7 s slow, so new calls looked expired.

**Fix.** For 0.2 s after a pause of its own, an agent does not set the clock by heartbeats. The tester's script then showed nothing in 80 stalls.

**What failed.** The first fix left out only the heartbeats of the turn that ended the pause, and the script failed at its third stall. We take it that old heartbeats are handed over by another thread, in later turns.

**What lost.** The tester's suggestion, to keep the highest offset of some seconds. If a peer's clock stands still with its virtual machine, that would date calls too late for those seconds, and deadlines rest on never doing so.

**Cost.** None seen. A stall of over 2 s still closes the links, and AIRs fail until they are dialled again.

**Test.** `OwnPauseTest`.
