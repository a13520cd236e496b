# A restore forgets that a range awaits its Reset

**Found by** a tester, a model. **Open.**

**How it shows.** A range is imported under its route, and the route is taken out. The cluster is restored before that range's Reset, and an IMSI then gets new keys. Its ULR gets through before any Reset, though it may be the old SIM's, from an MME that no agent has seen. Keys that were replaced before the backup are held back rightly.

**Cause.** A backup marks that another HSS has had a row only if its SIM was already replaced.

| Fix that we weighed | Why it was not built |
|---|---|
| A stand-in for an MME on every such row, as replaced ones have | A restore keeps each debt in memory and renews it by an entry of its own. A migration has millions. |
| After any restore, hold a new SIM until `hss reset` | It refuses ULRs in clusters that never had another HSS, and after each waiver. |

The likely fix is a mark in the row itself, which the restore writes with it.

**Way round.** Run the `hss reset` of the restore before you replace keys.

**Test.** `InsistentCancelTest.norDoesOneWhoseKeysAreReplacedAfterARestoreBeforeThatReset` is expected to fail.
