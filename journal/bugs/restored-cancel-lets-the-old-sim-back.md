# After a restore, a replaced SIM can take the registration back

**Found by** an independent tester of the restore's fixes, a model, on real processes.

**How it shows.** A phone leaves an MME that is away. Its IMSI gets new keys, and the new SIM attaches at another MME. The continuous backup is restored into a new cluster. The first MME returns, and sends the old SIM's ULR before it has answered a CLR. The ULR succeeds, and so displaces the new SIM. Without the restore it is refused.

**Cause.** New keys make the cancels that are owed insistent, so that they hold back their MME's ULRs. `Records.debts` saves such a cancel as a plain `NEW_MME`, and `Registrations.renewCancel` [renews it](restore-forgets-cancels-and-rtrs.md) without that mark. A restore from a single file drops the cancel altogether.

Three more gaps had the same effect. After new keys, a backup lacked that cancel until another copy of it had failed. A renewed withdrawal held back only its own MME, so the old SIM could attach at another.
And a phone whose former MME was owed a cut-off did not get its present MME back, so nothing showed that the old SIM's ULR would displace it, and it got no texts.

**Fix.** A backup has the cause `OLD_SIM` or `OLD_SIM_CUT_OFF` for each CLR that guards a new SIM, from the moment that it does. The restore renews it from a single file too. Cut-offs at former MMEs are renewed after the registrations.

**Cost.** A single file may be days old. If the new SIM has since gone to that very MME, it attaches once more. If the MME has been forgotten since, `hss forget` must be repeated.

**Test.** `InsistentCancelTest.whenARestoreHasRenewedTheCancelOfAnMmeThatTheSimHadLeft` was expected to fail. `thatCancelIsInTheBackupAtOnceAndInTheNextClustersToo`, `aRestoreDoesNotLetTheOldSimEscapeToAnotherMme` and `RestoredCancelsTest.aPhoneIsLocatedBeforeTheCutOffOfItsFormerMmeCanPreventThat` cover the rest.
