# Malformed catalogues filled the heap, and a large answer could not be sent back

**Found by:** An independent tester of the clients, a model.

**How it showed:** Eight bodies of 32 MiB of nested lists, sent at once to `PUT /v1/catalogue`, ended a node. The answer for a subscriber with 40,000 bytes of repository data got 413 as a PUT.

**Cause:** Bytes were the only limit. A tree takes fifty times as many, and any number were built at once. The 64 KiB of a subscriber counted the `state` too.

**Fix:** A catalogue's values are counted before it is parsed, and only two bodies of over 64 KiB are read at once. A subscriber can have 256 KiB.

**Test:** `WritesTest.aCatalogueOfTinyValuesIsRefusedUnparsed` and `aBodyHasRoomForAllRepositoryDataWithItsEscapes`.

**Cost:** A third large catalogue waits for the others, also for a slow sender.
