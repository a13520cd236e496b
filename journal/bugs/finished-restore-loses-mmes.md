# A restore that was finished with `--overwrite` lost MMEs

**Found by** an independent tester of backups, a model.

**How it showed.** After a killed restore was finished, SRRs got 5550 for every phone with an Sh subscription.

**Cause.** The second write of a row owes PNRs, and the rule that gives a row its MME passed over any row that owed a notice. It also passed over a full table of MMEs, and answered with success.

**Fix.** From level 8 on, only a notice for an MME counts. A full table is a refusal. The record of a restore now gets its end only after the MMEs.

**Cost.** None.

**Test.** `RestoredRowsTest.oneThatIsWrittenTwiceGetsItsMmeThoughItOwesAPnr` and `aFullTableOfMmesRefusesARegistration`.
