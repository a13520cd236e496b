# A look-up by number goes back during a swap

**Fixed** from level 8 on.

**Found by** an independent tester of the core, a model, in its record of requests.

**How it shows.** The old SIM is barred during its swap. `GET /v1/numbers/N` shows the bar, then none, then the bar again: 2 of 50 swaps on real processes. The bar is acknowledged only after that, and is not lost.

**Cause.** The write lands on the old SIM after `OpenSwap.passClaim` has checked its version, and before the claim passes. The number then leads to the new SIM, which has yet to be copied again.

**What lost, on paper.** Answering with the old SIM while the new one is reserved would hide a location or a document that the new SIM has acknowledged.

**Fix.** A look-up that finds a reserved SIM also reads the old one, and answers only if both have the same service (`ServiceCheck`). If the swap has ended by then, it reads the new SIM again. Otherwise it begins anew, up to ten times.
SRRs and the IMS's requests by number make no such check. They can miss a write of the old SIM only until it is acknowledged. [They did miss the new SIM's](srr-misses-the-new-sim.md).

**Cost.** One or two more reads during a swap. If the agents of both the write and the swap die, look-ups of that number get 503 until the cluster finishes the swap, after about ten seconds.

Since a swap [locks its SIMs](../writes-as-intents.md), no write lands between its steps, and this check is gone.
