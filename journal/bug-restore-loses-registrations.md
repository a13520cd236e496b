# A restore loses registrations and owed cancels

**Found by.** Our own manual listed it. An independent tester of the operator's tools, a model, showed it.

**State.** Open. We built no fix, for this reason.

Take two histories with the same backup, in which a phone is registered at MME 2 and a cancel is owed to MME 1. In the first, nothing more
happens before the cluster is lost. In the second, the phone returns to MME 1, and that is acknowledged. The restored cluster has the same
file in both, and neither MME sends it anything until the phone's next radio contact. So it acts alike in both.

- If it names MME 2 in an SRR, then in the second history it names a replaced MME.
- If it sends the cancel, then in the second history it cancels the MME that serves the phone.

Both are wrong answers, where "absent" only makes a text wait for its alert. Later changes are in no file at all.

S6a has one way to ask: an IDR to the backup's MME, which answers 5001 for a phone that it does not know. But success proves nothing. An
MME whose cancel was still owed when the cluster was lost knows the phone too, and that debt may be younger than the backup.

**What does hold.** The Reset makes MMEs register their phones again, and until then a bar or a deletion
[reaches every MME](bug-cut-off-reaches-no-mme-after-a-restore.md).

**What could be narrowed, and was not.** A phone's first ULR after the restore cancels no earlier MME. The backup's MME could safely be
cancelled then, if it is another. That would miss each phone that moved after the backup. Cancelling at every MME would miss none, but takes
8 billion CLRs for 40 million phones and 200 MMEs. The MME that is left keeps a context that no text is routed to.

**Test.** `RestoredRegistrationsTest.aPhoneThatHasNotMovedIsStillRegistered` is expected to fail.
