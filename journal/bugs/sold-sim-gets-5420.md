# A SIM that had been sold got 5420 from a stale copy

**Found by** two independent testers, of the core and of the clients, both models, on real processes.

**How it showed.** A SIM in stock was made active at site a. Its AIR at c, which had paused for 0.5 s or was cut off, got 5420. A phone does not soon try again after that.

**Cause.** An unknown IMSI was confirmed with the owner, but a lack of APNs was answered from the local copy.

**Fix.** Both final refusals are confirmed. If the owner cannot be reached, the AIR gets 4181.

**Cost.** An AIR for a SIM in stock takes a round trip, and gets 4181 at a lone site.

**Test.** `SimSwapTrapsTest.aSimThatWasSoldGetsNoFinalRefusalFromAStaleCopy` failed without the fix.
