# A P-CSCF's restoration was lost with its agent

**Found by.** A reader of this journal, which was a model. [An earlier fix](restoration-misses-a-new-mme.md) had left it open.

**How it showed.** If the MME was out of reach for 3 s, or the SAR's agent died, the phone kept its dead P-CSCF. It took no calls until it registered again by itself.

**Cause.** The agent sent the IDR from its memory, since a second one would drop a call.

**Fix.** From level 10 the SAR's entry owes the MME an update, with a mark that sets the flag. A registration in the IMS takes the mark off, and no call can begin before one. An MME that will not take the update gets a cancel, as with any other, and that too gives the phone a new P-CSCF.

**A second fault.** At first the mark was dropped with the update if the phone moved. A ULR that is no attach now passes it on to its own MME, if that can restore a P-CSCF. An owed update had already taken such a ULR off the flat path. Kestrel has no such notice for 5G, so a move to an AMF still drops it.

**Test.** `FailedPcscfTest`, with two planted bugs, and `CxTest.aFailedPcscfIsReportedToAnMmeThatCanRestoreIt` on real processes.

**Cost.** The IDR now holds the subscription, and was empty.
