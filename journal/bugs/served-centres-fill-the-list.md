# Centres that the old HSS has served stay on our waiting list

**Fixed** by [one owner at a time](../one-owner.md): we no longer copy the old HSS's waiting list.

**Found by** an independent tester of the [fix for centres that wait at the old HSS](centres-wait-at-the-old-hss.md), a model, on real processes. That fix brought it.

**How it showed.** Between the import and the move, four centres waited for one phone, and each then delivered its text after a NOR. After the move, a fifth was told that it was not stored, and got no alert.

**Cause.** Of the routed traffic, only a ULA empties our list. A NOR or a delivery's report does not.

**Cost.** No centre that waits at the old HSS is alerted after the move, so the operator has them all retry. The manual asked for that before too.

**Test.** `MigrationTest.aCentreThatWaitsAtTheOldHssIsNotListedHere` and `norIsOneThatReportsAFailedTextThere`. They replace the tests of the copy.
