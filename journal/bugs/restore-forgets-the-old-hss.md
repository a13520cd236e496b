# A restore forgets that a range awaits its Reset

**Found by** a tester, a model. **Fixed** from level 9 on.

**How it shows.** A range is imported under its route, and the route is taken out. The cluster is restored before that range's Reset, and an IMSI then gets new keys. Its ULR gets through before any Reset, though it may be the old SIM's, from an MME that no agent has seen. Keys that were replaced before the backup are held back rightly.

**Cause.** A backup marks that another HSS has had a row only if its SIM was already replaced.

| Fix that we weighed | Why it was not built |
|---|---|
| A stand-in for an MME on every such row, as replaced ones have | A restore keeps each debt in memory and renews it by an entry of its own. A migration has millions. |
| After any restore, hold a new SIM until `hss reset` | It refuses ULRs in clusters that never had another HSS, and after each waiver. |
| A mark in each row, which the restore writes with it | A Reset would have to touch millions of rows for the backup's follower, and the mark would show in the API. |

**Fix.** A backup says only that *some* row awaits a Reset, by one debt for each partition (`Debt.Cause.RESET`). Its restore then marks every row, and a SIM that is replaced before its phone has registered waits for `hss reset`. A cluster without a migration under way holds nothing back.

This mended a wider case too. A restore that named any MME had taken that list for the Reset's, so even a SIM that was replaced before the backup could move.

**Tests.** `InsistentCancelTest.norDoesOneWhoseKeysAreReplacedAfterARestoreBeforeThatReset`, with the planted bug `restore-forgets-the-old-hss`.
