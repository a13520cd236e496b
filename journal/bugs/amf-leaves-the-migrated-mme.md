# A migrated phone's MME is not cancelled if the phone goes to an AMF

**Found by** a tester, which was a model, on real processes.

**How it showed.** None of 5 such MMEs got a CLR.

**Cause.** Only a ULR looked up where the other HSS had last seen the phone.

**Fix.** From level 10 an AMF's registration does so too, unless the phone stays in both cores. It and a gateway's registration also alert the centres that waited there.

**Test.** `AmfsTest.aMigratedPhonesMmeIsCancelledUnlessThePhoneStaysInBothCores`.
