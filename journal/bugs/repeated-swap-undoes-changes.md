# The repeat of a swap undid changes of the new SIM

**Found by:** An independent tester of customer care, a model.

**How it showed:** A site died in the swap of a SIM without a number. The new SIM was barred, and the swap's repeat lifted the bar. Until a repeat, an interrupted swap could leave its customer without service. A repeat by `+NUMBER` exited 1.

**Cause:** Only the number showed that the copy had been made, and only the caller finished a swap. The command looked the number up again, and found the new SIM.

**Fix:** [A write to the new SIM finishes the swap first](../swap-is-all-or-nothing.md), and the cluster finishes an abandoned one. The command succeeds if the new SIM has the number.

**Test:** `AtomicSwapTest`.

**Cost:** Such a write waits for the swap.
