# Late requests of SMSFs

**Found by** a tester, which was a model, on real processes.

**How it showed.** A registration that was 5 s old was stored after its own DELETE and a later ULR. A former SMSF's DELETE ended its successor's registration if a bar had come between them.

**Cause.** A DELETE left no trace while no SMSF was stored, and a registration did not look at ULRs. Only a stored SMSF counted as replaced.

**Fix.** From level 10 every DELETE is noted, a registration yields to a later move to an MME, and one that follows an SMSF which the operator ended counts as its replacement. A DELETE that yields for its age gets no answer, where it got 204.

**Test.** `AmfsTest.aLateSmsfYieldsToItsOwnReleaseAndToTheMoveToAnMme`, `aReleaseThatHasYieldedIsNotConfirmed` and `theLateReleaseOfAnSmsfThatABarHasEndedSparesTheNext`.
