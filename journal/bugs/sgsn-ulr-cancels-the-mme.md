# After a rollback, an SGSN's ULR had us cancel the phone's MME

**Found by** an independent tester of Diameter peers, on real processes.

**How it showed.** A range was routed back, and the old HSS accepted an SGSN's ULR for a phone that was registered here. We sent its MME a CLR, though a phone can keep both.

**Cause.** Every routed ULR that succeeded counted as a move to a new MME. The check of the S6a flag was only where we serve a ULR ourselves.

**Fix.** Both places use the one check.

**Cost.** A phone that has really left for an SGSN stays registered here until the range's Reset. No SRR is answered from that, since the range is routed away.

**Test.** `MigrationTest.anSgsnTakesThePhoneFromNoMme`, which failed without the fix.
