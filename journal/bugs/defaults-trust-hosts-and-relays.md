# By default a listed host could state any network, and a relay carry anybody

**Found by.** A reviewer of the journal, a model.

**How it showed.** By reading the manual.

**Cause.** An entry without `plmns`, for a name without a network, meant all networks.

**Fix.** Such a host may state only home networks. A file with such a relay of MMEs is refused if an agent listens beyond loopback, unless the relay is external. Refusing its requests would have turned a missed upgrade step into a final rejection of every phone behind it.

**Test.** `ServingNetworksTest` and `ClusterConfigTest.soDoesARelayOfMmesNeedItsNetworks`.

**Cost.** Both need a step before an upgrade: `plmns`, which 0.8.0 also reads. A relay whose name has our own network is still trusted, and hosts in one range of `addresses` can still use each other's names without TLS.
