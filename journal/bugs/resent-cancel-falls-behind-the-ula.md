# The old HSS's CLR, sent again by another relay, fell behind its later ULA

**Found by.** An independent tester of the fix that sends it again, which caused it. A CLR that was sent again after a lost connection had the same fault before.

**How it showed.** A relay took 30 ms to refuse a CLR. The ULA of the phone's return passed meanwhile, so 10 of 10 phones were dropped by the MME that had them.

**Fix.** A ULA ends the repeats of that HSS's open requests for the same phone and MME (`OpenNotices`). The HSS then gets 3002 for them.

**What lost.** Holding the ULA until the CLA would let one silent MME stall all of that HSS's answers for 10 s. Ending the repeats by IMSI alone would drop the usual CLR, which the new MME's ULA follows at once.

**Cost.** An HSS that sends the two on connections of different agent threads has no order, as before.

**Tests.** `RoutedGuardsTest.aCancelIsNotSentAgainBehindALaterUlaForItsMme`, and `aCancelIsSentAgainBehindTheUlaOfTheMmeThatReplacedIts`.
