# A second plain cancel shut a rightful phone out

**Found by** an independent tester of restores, a model, on real processes.

**How it showed.** After a restore, one listed MME was away. A phone was cancelled, attached, and was cancelled again. Each attach then got 3004 until that MME returned.

**Cause.** ULRs wait for other MMEs only after new keys or a deletion. For a row that had registered, we inferred that from an insistent withdrawal and no MME. But a plain cancel of an unlocated row is insistent too, and outlasts the next ULR.

**Fix.** From level 8 on, only the mark of [a replaced SIM](replaced-sim-attaches-elsewhere.md) counts. New keys and deletions always set it, and the next accepted ULR clears it. A restore does not set it for a row whose new SIM has an MME.

**Cost.** A partition that owes notices passes over its rows once as level 8 begins, to mark the SIMs that were replaced before. Below that level, the old rule stays.

**Test.** `InsistentCancelTest.andOneThatIsCancelledAgainWhileAListedMmeIsAway` and `aSimThatWasReplacedAtLevel7DoesNotEscapeAtLevel8`.
