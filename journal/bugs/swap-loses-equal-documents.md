# A swap lost the Sh data that both SIMs had

**Fixed.**

**Found by** an independent tester of the operator's tools, a model, on real processes.

**How it showed.** A swap to a SIM in stock that had the same document as the old one left both without it. So did a restore that finished an open swap, and it exited 0.

**Cause.** The swap sent no data to a SIM that had the same already. But a SIM drops its data as its number changes. A restore writes the new SIM with the data and without the number, which is that very case.

**Fix.** The data goes along until the new SIM has the number.

**Test.** `AtomicSwapTest.aDocumentMovesToASimThatHasTheSameButNoNumber`.
