# A proxy for SMS kept the cancels of an absent MME spinning (partly open)

**Found by.** An independent tester of the fix for cancels behind relays, which caused it.

**How it showed.** With 2,000 cancels owed, an idle cluster claimed and dropped 9,406 copies in 20 s, and wrote 480 MB.

**Cause.** Nodes take any relay for a way to any host. The agent then drops a copy that the relay may not carry, and that outcome did not slow the queue.

**Fix.** A queue whose best way has failed gets one probe a second, as after a refusal. The same case then had 120 copies, and 86 MB.

**What is left.** The probes. Nodes would have to know which relay may carry what, by application, role and TLS. A longer pause between probes would delay cancels behind a relay that has recovered.

**Tests.** `PeerTrapsTest.anSmsProxyDrawsOnlyProbesOfAnAbsentMmesCancels`, and `anSmsProxyDrawsNoneOfAnAbsentMmesCancels`, which is expected to fail.
