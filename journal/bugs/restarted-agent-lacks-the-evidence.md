# A restarted agent judged partners without what the others knew

**Found by** an independent tester of rights and the border, a model, on real processes.

**How it showed.** For up to 60 s after one site restarted, its agent gave a partner's rightful CLR 5003. It also let a partner's relay purge a phone under the name of our MME.

**Cause.** A thread has its links before it joins the others of its process, and at that step it threw away what it had been told. The others repeated it only each minute, and nothing held partners back meanwhile. No test had two agents.

**A wrong guess.** We first thought that the one parcel came before the new agent knew its way. Our test of that passed, and the tester's script still failed in three restarts of four.

**Fix.** The thread keeps what it knows as it joins. Each agent now asks, twice a second until the answer is whole. Until then, a partner's request that the evidence would decide gets 3002.

**Cost.** An agent that starts alone refuses those requests for 3 s. Then it judges by what it knows, since a cut-off site must authenticate.

**Tests.** Both of `GossipTest` failed without the fix.

**A regression,** found by a tester of the fix, a model: the 3 s began only with the first link to a node. With all nodes down, a partner's routed requests were refused for good. The wait now also runs from the start (`withoutNodesTheWaitIsNoLonger`).
