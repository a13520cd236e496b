# A hub resets our phones in the old HSS's name

**Found by** a tester, which was a model, on real processes.

**How it showed.** With screening that only logs, a hub on the default route sent an RSR with the old HSS's Origin-Host and the realm `3gppnetwork.org`. It reached our MME.

**Cause.** A sender on the default route chooses its own realm, and every name under that counted as its own. Only our own host was guarded.

**Fix.** The name of an HSS that we replace is guarded as ours is. On the default route, so is every name in our realms.

**Test.** `BorderTest.alsoOnTheDefaultRouteWhereItChoosesItsRealm`. My first test had no default route, and passed without the fix.
