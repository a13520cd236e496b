# A routed ULR that was under way as its range moved left the replaced MME registered

**Found by** an independent tester of Diameter peers, on real processes.

**How it showed.** Phones were registered here while their route stood, and moved by the old HSS as the route was taken out. For 6 of 200, every site went on naming the former MME, which got no CLR.

**Cause.** The old HSS's ULA was reported to the nodes only if the route still stood at its return. It was passed on in any case.

**Fix.** Such a ULA passes only once the owner has shown that no other MME is registered here, and that its own is owed nothing. Otherwise the MME gets 3002, and its next ULR is served here.

**Wrong guess.** Reporting it all the same, dated by its arrival, looked simpler. But a date counts only once a request is stale, so a quick report could have erased a newer registration and cancelled its MME.
Refusing every such ULA would fail a few attaches in each first migration, where nobody is registered here.

The first fix did not look at what is owed. A second tester showed that a [cancel which rests](bug-rollback-cancels-a-quick-return.md) then hit a phone whose return was under way, 4 of 200.

**Cost.** One read for each ULR that is at the old HSS during the reload. At a site that is cut off, those get 3002.

**Tests.** `MigrationTest.aUlaThatOutlivesItsRouteIsPassedOnUnlessWeWouldNameAnotherMme` and the next. Both failed without the fix.
