# A restore dropped cancels and waiting SMS centres

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A SIM was added, attached and deleted after the time of `--until`, while its MME was away. The restored cluster never cancelled it. A centre that began to wait after that time was never alerted, nor was one that waited for a barred phone.

**Cause.** The restore took registrations from the folder's end, but debts from the chosen time. It listed a centre by an SRR, which a bar refuses.

**Fix.** It owes the cut-offs of both times, and takes the centres from the end. It lists them by a report of absence.

**Cost.** A SIM whose unconfirmed cut-off `--until` undoes must attach once more.

**Tests.** `RestoredCancelsTest.anEarlierTimeStillOwesTheCutOffsOfTheEnd`, and `BackupContentsTest.itNamesItsClusterAndTheCentresThatWait` for the bar.
