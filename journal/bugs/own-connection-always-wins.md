# A host's own connection won even if it lacked the application

**Found by.** A model that read the code. Not run on real processes.

**How it would show.** A host speaks S6a on its own connection, and S6c through a relay. The agent drops each ALR that it is given for that connection, and the nodes choose it again. In the reverse case, no CLR or IDR arrives.

**Cause.** The nodes did not know a connection's applications, and count failures only against relays.

**Fix.** An agent tells the nodes which application a connection did not offer, and they give it no such notice.

**What failed.** At first an alert that kept failing took the host's own connections and a relay in turn. That did nothing for cancels, which keep an order. And the simulator found an alert that stayed with a relay
which had no way, at 20 s a copy, though the centre's own connection was back.

**Tests.** `AgentsTest.aConnectionWithoutS6aCarriesOnlyAlerts` replaces a test that was expected to fail, which could not say what a connection offers. `anAlertTakesARelayOnlyIfNoOwnConnectionOffersS6c` replaces that of the turns.
`EvidenceTrapsTest.aCancelTakesARelayIfItsMmesOwnConnectionLacksS6a` covers a cancel's whole way.
