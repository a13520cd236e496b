# A batch of bars locked phones out of VoLTE

**Found by** an independent tester of real outside software, a model, on real processes.

**How it showed.** 900 phones had expired at Kamailio. They were barred, and the bars lifted. After 130 s, 11 and 12 of 12 still got 403.

**Cause.** After one silence, a shard sent that peer one RTR a second. Each phone was held back until its own RTR had had three.

**Fix.** An RTR's silence no longer slows the others, and ignored ones have a slow line of their own. From level 8 on, a request that is held back also has its RTR sent at once, which bounds the wait behind a relay.

**Cost.** An S-CSCF that hangs gets each RTR three times at the usual pace.

**Test.** `ImsTrapsTest.thatWhileDoesNotGrowWithTheBatch` and `ScscfNoticesTest.aRequestThatIsHeldBackHasItsRtrSentAtOnce` failed without the fix. With Kamailio, all 12 had registered 34 s after the last bar was lifted.
