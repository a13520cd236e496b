# An agent fell back on a closed link

**Found by** the simulator, when a change elsewhere dealt new timings.

**How it showed.** A node woke from a pause as its standby was promoted, and the site was then cut off. Its AIRs got 4181, though the woken node could give vectors.

**Cause.** When the standby gave way, the agent went back to what the first node had last said, on a link that had closed in the pause. That word then hid the node's new link.

**Fix.** `ReplicaMap` goes back only to a link that is open.

**Tests.** `LastIssuerTest.aReplicaThatLostItsLinkInAPauseIsAskedOnItsNewOne` failed without the fix. `GivenUpNodeTest.soItDoesWheneverTheSplitComesAndRepeatsNoSqn` first showed it.
