# A P-CSCF's restoration was lost with its agent

**Found by.** A reader of this journal, which was a model. [An earlier fix](restoration-misses-a-new-mme.md) had left it open.

**How it showed.** If the MME was out of reach for 3 s, or the SAR's agent died, the phone kept its dead P-CSCF. It took no calls until it registered again by itself.

**Cause.** The agent sent the IDR from its memory, since a second one would drop a call.

**Fix.** From level 10 the SAR's entry owes the MME an update, with a mark that sets the flag. A registration in the IMS takes the mark off, and no call can begin before one. An MME that will not take the update gets a cancel, as with any other, and that too gives the phone a new P-CSCF.

**Test.** `FailedPcscfTest`, with two planted bugs, and `CxTest.aFailedPcscfIsReportedToAnMmeThatCanRestoreIt` on real processes.

**Cost.** The IDR now holds the subscription, and was empty. The mark is dropped if the phone moves to another MME first.
