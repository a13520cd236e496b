# A restore loses registrations and owed cancels

**Found by.** Our own manual listed it. An independent tester of the operator's tools, a model, showed it.

**State.** Owed cut-offs are now restored. A [continuous backup](../continuous-backup.md#registrations) restores the registrations as of its end (`ContinuousBackupTest`). The argument below still holds for a single file, and for the cancels of replaced MMEs.

## Fixed: a cut-off that was owed

**How it showed.** A SIM got new keys, a bar or a deletion while its MME was away, and a backup was taken. The restored cluster owed that MME nothing. The change was in the backup, so the
operator did not repeat it either. A Reset does not mend new keys: the old SIM's ULR succeeds, since an MME never checks the keys of an attached phone.

**Fix.** Each page of a scan names the subscribers that are owed a withdrawal, or an update while barred, and the MMEs concerned. The backup keeps both. Once the restore has named its MMEs, it owes
each such MME its cancels again. That is safe in every history: if the MME had heard since, a rightful SIM is asked to attach again, and the cluster has no registration for it anyway.

**What failed.** The first fix cancelled each such subscriber as an operator would, which goes to every MME. An independent tester showed that with 200 MMEs, 500 of them filled a partition's limit,
so that the operator's own bars got 503 until the cluster opened.

**Cost.** One more attach for a rightful SIM. Backups of format 3 have one more kind of frame, and logs of format 6 one more kind of entry.

**Test.** `RestoredRegistrationsTest.aCutOffThatWasOwedIsOwedAgain`. It failed without the restore's last step.

## No fix: registrations, and the cancels of replaced MMEs

Take two histories with the same backup, in which a phone is registered at MME 2 and a cancel is owed to MME 1. In the first, nothing more
happens before the cluster is lost. In the second, the phone returns to MME 1, and that is acknowledged. The restored cluster has the same
file in both, and neither MME sends it anything until the phone's next radio contact. So it acts alike in both.

- If it names MME 2 in an SRR, then in the second history it names a replaced MME.
- If it sends the cancel, then in the second history it cancels the MME that serves the phone. That kind of cancel does not ask the phone to attach again.

Both are wrong answers, where "absent" only makes a text wait for its alert. Later changes are in no file at all.

S6a has one way to ask: an IDR to the backup's MME, which answers 5001 for a phone that it does not know. But success proves nothing. An
MME whose cancel was still owed when the cluster was lost knows the phone too, and that debt may be younger than the backup.

**What does hold.** No SRR names a replaced MME. The Reset makes MMEs register their phones again, and until then a bar or a deletion
[reaches every MME](cut-off-reaches-no-mme-after-a-restore.md).

**What could be narrowed, and was not.** A phone's first ULR after the restore cancels no earlier MME. The backup's MME could safely be
cancelled then, if it is another. That would miss each phone that moved after the backup. Cancelling at every MME would miss none, but takes
8 billion CLRs for 40 million phones and 200 MMEs. The MME that is left keeps a context with no phone in it, to which no text is routed.

**Test.** `RestoredRegistrationsTest.aSingleFileNamesNoMmeThatThePhoneMayHaveLeft` shows the safe answer. `RestoredFolderTest.theCancelsOfReplacedMmesAreStillOwed` is expected to fail: such a cancel could wait for the phone's next ULR, which is not built.
