# A swap lost a bar, a tariff or a document

**Found by:** Independent testers of customer care and of Sh, both models.

**How it showed:** A PATCH of the old SIM got 200 within a second of its swap, and neither SIM had the change afterwards. An STN-SR that a server had written never moved. A reviewer, a model, saw that a bar of the new SIM got 409 before the claim had passed.

**Cause:** The swap copied a record that it had read earlier, and its repeat cleared the old SIM without comparing. The STN-SR was left out on purpose.

**Fix:** [The old SIM is cleared only on the version that was copied](../swap-is-all-or-nothing.md), and the write is answered once the new SIM has it. A write of repository data comes after the swap, and a swapped SIM refuses it, as it does a plan. The STN-SR moves.

**Test:** `AtomicSwapTest`, and `SimSwapTest.aSwappedSimTakesABarButNoTariff`.

**Cost:** Such a write waits for the swap. A plan, number or document for a SIM that stays `swapped` gets 409.
