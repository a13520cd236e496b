# A restored AAA server could name no gateway

**Found by** a tester, which was a model, on real processes before the release.

**How it showed.** After a single file's restore, the server that still had the phone got 5012 for each PGW_UPDATE, so the phone opened no session on Wi-Fi.

**Cause.** Only a confirmed server may name a gateway, and only a registration confirmed one.

**Fix.** If the server is doubted or was lost track of, its PGW_UPDATE counts as its registration.

**Test.** `ServingNodesTest.anAaaServerThatWasLostTrackOfIsFoundByTheGatewayThatItNames`, with the planted bug `lost-aaa-names-no-gateway`.
