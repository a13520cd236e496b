# A removed `rfsp` stayed at the MME

**Found by** the developers, models. 0.8.0 listed it as a known issue.

**How it showed.** The MME kept the value until its next ULR.

**Cause.** No flag of a DSR withdraws it.

**Fix.** From level 8 on, the phone is cancelled with Reattach-Required.

**Cost.** Removing it from a profile makes all of that profile's phones attach again, at the pace of the sweep.

**Test.** `TariffsTest.aPhoneThatLosesItsRfspAttachesAgain` failed without the fix.
