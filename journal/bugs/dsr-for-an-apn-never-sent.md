# A DSR withdrew an APN that the MME never had

**Found by** an independent tester of peers, a model, on real processes.

**How it showed.** One partner lost an APN, or a non-IP APN left a profile. Phones that never had it got a DSR, and were cancelled at an MME that refuses DSRs.

**Cause.** A sweep carried one list of lost APNs for a whole plan, whatever each MME had been sent.

**Fix.** From level 8 on, a change notes for each registered network, with and without non-IP APNs, whether it had each lost APN. The sweep leaves out those that it had not.
A random run then showed the same for a phone that attached between the change and its sweep: a needless DSR, refused, cancelled it. Such a row is now marked until the next change, and nothing is withdrawn from it.

**Cost.** A note for each such network and APN while the sweep lasts. If two plans lose APNs with one Context-Identifier in the same sweep, an MME that had either gets the DSR.

**Test.** `TariffsTest.noDsrWithdrawsAnApnThatItsMmeNeverHad` and `norOneThatItsNetworkNeverAllowed` failed without the fix.
