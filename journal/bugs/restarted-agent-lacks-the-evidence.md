# A restarted agent judged partners without what the others knew

**Found by** an independent tester of rights and the border, a model, on real processes.

**How it showed.** For up to 60 s after one site restarted, its agent gave a partner's rightful CLR 5003. It also let a partner's relay purge a phone under the name of our MME.

**Cause.** An agent told another all it knew once, as it first saw a way to it. By inference, the new agent did not yet know that way, and dropped the parcel. No test had two agents.

**Fix.** Each agent now asks, twice a second until the answer is whole. Until then, a partner's request that the evidence would decide gets 3002.

**Cost.** An agent that starts alone refuses those requests for 3 s. Then it judges by what it knows, since a cut-off site must authenticate.

**Tests.** Both of `GossipTest` failed without the fix.
