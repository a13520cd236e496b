# A backup with a large catalogue could not be restored

**Found by** an independent tester of backups, a model.

**How it showed.** With 3,750 profiles of 50 APNs the dry run passed, and the restore ended with "a body can have 33554432 bytes".

**Cause.** The catalogue went in one request, and its JSON is five times its stored size.

**Fix.** The client sends as many bodies as it needs, with the profiles last. That also mends `hss catalogue import`.

**Cost.** An import of over 32 MiB is checked body by body, so it can store some items and then stop.

**Test.** `CatalogueSpecTest.aCatalogueThatFitsNoBodyGoesInSeveralWithItsProfilesLast`.
