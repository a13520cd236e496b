# One Reset lists a proxy as an MME for good

**Open. Found by** an independent tester, on real processes.

**How it showed.** A proxy matched a wildcard with the roles `relay` and `mme`, and had carried nothing when `hss reset` ran. A later Reset reached the only MME, and exited 1 because the proxy did not confirm. A bar owed the proxy a CLR that it never accepted. Neither happened if the proxy had carried a request first.

**Cause**, as the tester read it. `PeerLink.mmes` takes the proxy for an MME, and `AgentRoutes.reset` stores that guess. Nothing withdraws it once the peer has shown itself a relay.

**Tried.** No fix was reached. The guess is in every partition's log, and the only entry that takes one name out is that of `hss forget`, which also drops what the host is owed. That would be wrong for a peer that is both an MME and a relay.

**Avoiding it.** Give each proxy its own entry, without the role `mme`. By the code, `hss forget` or `hss reset --finish` ends it. That was not run.

**Test.** `ResetBesideAProxyTest` is expected to fail.
