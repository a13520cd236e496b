# A host with a home network in its name could state any network

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** By changing only its Origin-Realm, it got vectors for two foreign networks.

**Cause.** For such a host the realm's network replaced the host's.

**Fix.** The realm counts only if the host names no network.

**Test.** `ServingNetworksTest`.

**Cost.** One of our MMEs that serves another network needs `plmns`.
