# Behind an external hub, a partner's rightful cancels got 5003

**Found by** an independent tester of rights and the border, a model, on real processes.

**How it showed.** With the manual's own two lines, a visitor registered, and its HSS's IDR, DSR and CLR were refused. So a barred visitor kept its service.

**Cause.** We gave routes `plmns`, and taught only `RealmRights` to read them. The screening runs first, and knew only the entry's. Our tests of the new setting had no external peer.

**Fix.** For an HSS's request, the screening also accepts the networks of the realm's route.

**Test.** `ExternalHubTest.aPartnerCancelsTheNetworksOfItsRoute` failed without the fix.
