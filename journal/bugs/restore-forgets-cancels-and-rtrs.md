# A restore forgot the cancels of replaced MMEs, and every RTR

**Found by** a reviewer of the code, a model. Both were known issues.

**How it showed.** An MME or an S-CSCF was away when the backup ended. After the restore, the MME kept the contexts of phones that had left it, and the S-CSCF kept a barred SIM registered.

**Cause.** A backup's only debt was the cut-off.

**Fix.** From level 8 on, each debt has a cause. A backup holds every RTR, with its domains, and each cancel of which a copy has failed. The restore renews them after the registrations, unless that peer serves the subscriber.

**Rejected.** To hold every cancel would send each moving phone's whole row to the follower twice. To renew one only at the phone's next ULR needs a list for each row, and never reaches an idle phone's old MME.

**Cost.**

- A phone that leaves an MME which is away costs the continuous backup a row, where it cost a registration. We have not measured the follower in such a storm.
- A phone that went back to that MME after the folder's end is cancelled there, and attaches again at its next contact. A single file may be days old, so it gives back RTRs only.
- A cancel whose first copy was still under way at the end is lost, with the rest of those seconds.
- A renewed RTR names only the identities of the IMSI, as one after a deletion does. PPRs and PNRs [came later](restore-forgets-pprs-and-pnrs.md).

**Test.** `RestoredRowsTest.aCancelThatAReplacedMmeHasMissedIsStillOwed` and `RestoredImsTest`. On real processes, `RestoredFolderTest.theCancelsOfReplacedMmesAreStillOwed` was expected to fail. No test restores an RTR on real processes.
