# A swap that was repeated by its number stayed open

**Fixed.**

**Found by** an independent tester of the operator's tools, a model, on real processes.

**How it showed.** After an upgrade, `hss subscriber swap +NUMBER NEW` exited 0 for some swaps that 0.8.0 had left open, and did not finish them.

**Cause.** The number led to the new SIM already, so the command left the rest to the cluster. That finishes only a swap with a reservation.

**Fix.** The command looks for a SIM with that number which is being swapped to the new one, and repeats its swap.

**Test.** `SwapByNumberTest`.
