# Behind a hub with plmns, a visitor's own HSS was refused and another obeyed

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** On a default route to a hub that listed two networks, the visitor's HSS got 5003, and the other partner's CLR reached the MME.

**Cause.** A peer's `plmns` counted for every realm behind it. The rightful realm, which had its name as well, then scored above the best of the routes as written, and the test was for equality.

**Fix.** The list of a peer that leads to several realms gives an IMSI to none of them. The realm's name decides, or the realm to which our MMEs send the ULRs. This also holds for several explicit routes by one hub.

**Test.** `HubTest.onlyAVisitorsOwnHssCancelsOrResetsIt`.

**Cost.** A partner's further network behind a hub is known only once one of its visitors has registered.
