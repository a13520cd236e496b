# One Reset listed a proxy as an MME for good

**Fixed. Found by** an independent tester, on real processes.

**How it showed.** A proxy matched a wildcard with the roles `relay` and `mme`, and had carried nothing when `hss reset` ran. A later Reset reached the only MME, and exited 1 because the proxy did not confirm. A bar owed the proxy a CLR that it never accepted.

**Cause.** `PeerLink.mmes` took the proxy for an MME, and `AgentRoutes.reset` stored that guess in every partition's log.

**Fix.** A peer with the role `relay` is listed only once it has spoken S6a in its own name: by a request, or by an answer to the Reset that is no protocol error. It still gets the Reset,
since an MME under such a wildcard may be idle, as after a restore. If it answers that it has no way to that host, it is left out of the result.

**Cost.** Such an idle MME is listed after its Reset, and not before. One that answers 3001 is not listed until it sends a request. A proxy that 0.7.0 has listed stays so until `hss forget` or `hss reset --finish`.

**Tests.** `ResetBesideAProxyTest` was expected to fail. `BehindRelaysTest.aPeerThatMayBeAProxyIsAnMmeOnceItHasAnsweredAsOne` is new.
