# After a restore, a replaced SIM can take the registration back

**Found by** an independent tester of the restore's fixes, a model, on real processes.

**How it shows.** A phone leaves an MME that is away. Its IMSI gets new keys, and the new SIM attaches at another MME. The continuous backup is restored into a new cluster. The first MME returns, and sends the old SIM's ULR before it has answered a CLR. The ULR succeeds, and so displaces the new SIM. Without the restore it is refused.

**Cause.** New keys make the cancels that are owed insistent, so that they hold back their MME's ULRs. `Records.debts` saves such a cancel as a plain `NEW_MME`, and `Registrations.renewCancel` [renews it](restore-forgets-cancels-and-rtrs.md) without that mark. A restore from a single file drops the cancel altogether.

**Not fixed.** No fix has been tried. The debt needs to carry the mark. The first form of the test showed a second gap: after new keys, a backup lacks that cancel altogether until another copy of it has failed. `Provisioner.oweCancelsAnew` does not keep it overdue.

**Test.** `InsistentCancelTest.whenARestoreHasRenewedTheCancelOfAnMmeThatTheSimHadLeft` is expected to fail.
