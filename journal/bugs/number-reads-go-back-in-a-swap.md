# A look-up by number goes back during a swap

**Open.** No fix was built.

**Found by** an independent tester of the core, a model, in its record of requests.

**How it shows.** The old SIM is barred during its swap. `GET /v1/numbers/N` shows the bar, then none, then the bar again: 2 of 50 swaps on real processes. The bar is acknowledged only after that, and is not lost.

**Cause.** The write lands on the old SIM after `OpenSwap.passClaim` has checked its version, and before the claim passes. The number then leads to the new SIM, which has yet to be copied again.

**What lost, on paper.** Answering with the old SIM while the new one is reserved would hide a location or a document that the new SIM has acknowledged.

**Test.** `AtomicSwapTest.aBarThatWasReadByNumberStays` is expected to fail.
