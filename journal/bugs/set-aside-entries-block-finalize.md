# Entries that were set aside blocked `finalize`

**What happened.** A tester, a model, had release 0.9.0 set two entries of one partition aside, and upgraded. `hss cluster finalize` was refused, and advised a rollback. With one such entry and a new halt, each of the two commands waited for the other.

**Cause.** The check for sites that have halted at different entries also counted those that were set aside.

**Fix.** It counts only halts.

**Test.** `FinalizeRouteTest.entriesThatAreSetAsideAlreadyDoNotCount`.
