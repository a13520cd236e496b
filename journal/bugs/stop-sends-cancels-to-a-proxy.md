# While an MME reconnected, its cancels went to a proxy that never had it

**Found by.** An independent tester of the fix for cancels behind relays, which made proxies eligible.

**How it showed.** An MME took 0.3 s to reach another site after a DPR. Meanwhile 24 cancels went to a roaming proxy, and their phones were refused for 12 s.

**Cause.** Any relay was tried the moment that the host's own way had gone.

**Fix.** A shard remembers which peer last led to each host. That peer's other connections come first, and with none the host has 5 s to return.

**Cost.** A host that really has moved behind another relay, and sends nothing, gets its notices 5 s later.

**Tests.** `AgentsTest.aHostThatHasJustLeftMayReturnBeforeAStrangeRelayIsTried` and `theRelayThatLastCarriedAHostComesBeforeAStrangeOne`.
