# A national partner's relay gets vectors for any network

**Found by** a tester, which was a model, on real processes.

**How it showed.** Once its network was in `homePlmns`, an external relay got a vector for a French network, and registered a phone there.

**Cause.** A relay counted as ours if its name had any home network, though that list may hold a national roaming partner.

**Fix.** Only our realms' names make a relay ours. `homePlmns` count only if `realm` names no network, and never for an external relay.

**Cost.** A relay of our own whose name has a network that only `homePlmns` lists now needs `plmns: ['*']`.

**Test.** `HomeNetworkTest.theRelayOfANationalPartnerStaysLimitedToItsNetwork`.
