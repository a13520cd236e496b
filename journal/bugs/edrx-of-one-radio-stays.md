# One radio's eDRX was not withdrawn

**Found by** an independent tester of real outside software, a model, on real processes.

**How it showed.** A profile lost one of its two radios. The IDR lacked it, and no DSR came, 6 of 6 times.

**Cause.** Only the loss of the whole field counted.

**Fix.** From level 8 on, the loss of any radio sends a DSR. Its eDRX-Related-RAT names every radio that has no value (TS 29.272 7.3.25).

**Cost.** An MME that ignores that AVP deletes the value of every radio, until its next ULA or IDR.

**Test.** `TariffsTest.theEdrxOfOneRadioIsWithdrawn` failed without the fix.

**What failed.** At first one flag stood for any radio. A value that was removed and given back then still sent a DSR, which a random seed caught. Each radio now has its own.
