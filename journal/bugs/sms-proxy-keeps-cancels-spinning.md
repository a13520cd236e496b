# A proxy for SMS kept the cancels of an absent MME spinning

**Found by.** An independent tester of the fix for cancels behind relays, which caused it.

**How it showed.** With 2,000 cancels owed, an idle cluster claimed and dropped 9,406 copies in 20 s, and wrote 480 MB.

**Cause.** Nodes took any relay for a way to any host. The agent then dropped a copy that the relay may not carry, and that outcome did not slow the queue.

**Fix.** The agent tells the shards that the relay is unfit for that host, and they leave it out until it has carried the host. A queue whose best way has merely failed gets one probe a second.

**What failed.** The probes alone left 120 copies and 86 MB in the same case. A longer pause between them would have delayed cancels behind a relay that had recovered.

**Cost.** The mark is by host. One that is both an MME and an SMS centre, behind a proxy for one of the two, gets neither kind of notice there until it has sent a request that way.

**Test.** `PeerTrapsTest.anSmsProxyDrawsNoneOfAnAbsentMmesCancels`.
