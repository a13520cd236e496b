# A rebuild with one link down never ended

**Found by** an independent tester of recorded requests, a model.

**How it showed.** With a catalogue of 4 MB and the link from a to c down, an empty disk at c never got the partitions that a owned.

**Cause.** The relaying site dropped whatever came while it had 1 MB queued. Up to 512 items of the catalogue went in one chunk, so the next chunk was always dropped, and a transfer that loses one begins again.

**Fix.** A relay drops no chunk while its link is open. A chunk of items ends at 64 KB, so the sender's window bounds the queue. Any release reads such chunks.

**Cost.** A relay can queue a whole window, about 8 MB for each sending shard, until the sender sees the delay and slows down.

**Tests.** `NeighboursTest.aLongQueueDropsNoChunkOfARelayedState` and `LargeAnswersTest.aLargeCatalogueIsCopiedInSmallChunks`.
