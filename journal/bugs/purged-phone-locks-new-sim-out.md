# A purged phone's new SIM could attach nowhere

**How it showed.** An MME purged a phone and went away, or refused every CLR. After new keys, the new SIM's ULRs got 3004 until `hss forget`.

**Cause.** New keys made every owed cancel insistent, since its MME might serve the old SIM or hand its context on. An MME that has purged the phone has neither (TS 29.272 5.2.1.3.2).

**Fix.** From level 9 on, a cancel for such an MME bears a mark, and new keys leave it as it is. The mark is on the debt, since a bar, a deletion or a move may come between the purge and the keys, and each clears the row's flag.
A PUR that follows the keys sets it too, unless it may have crossed a ULA. After a restore or a waiver the mark does not count, because a later ULR may be lost.

**Rejected.** To owe such an MME nothing is one line. But a PUR that a relay has held up can mark a phone that is attached, and a stolen SIM would then never be cancelled.

**Test.** `InsistentCancelTest.anMmeThatHasPurgedThePhoneHoldsNoNewSimBack`.
