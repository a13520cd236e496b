# Some changes never reached the continuous backup

**Found by** an independent tester of backups, a model.

**How it showed.** After a restore, up to 11 of 40 phones that had got new keys lost their MME, which was sent a CLR. Phones that had ended their registration for SMS had it again.

**Cause.** Each rule had to tell the journal of its change. Those that settle a cut-off, and the NOR, did not.

**Fix.** The tables of notices and of subscribers tell it themselves. A reader of an older folder also takes a later registration for the end of a cut-off.

**Cost.** One more row in the backup for each settled cut-off or update. The rules of the IMS and of raises still speak for themselves, since level 7 needs their marks.

**Test.** `FeedPageTest` now compares all that a backup holds of each row, and `RestoredCancelsTest.aLaterRegistrationSettlesACutOffButNoBar`.
