# Centres that the old HSS has served stay on our waiting list

**Open.** No fix was tried.

**Found by** an independent tester of the [fix for centres that wait at the old HSS](centres-wait-at-the-old-hss.md), a model, on real processes. That fix brought it.

**How it showed.** Between the import and the move, four centres waited for one phone, and each then delivered its text after a NOR. After the move, a fifth was told that it was not stored, and got no alert.

**Cause.** Of the routed traffic, only a ULA empties our list. A NOR or a delivery's report does not.

**Why the fix stays.** Without it, every centre that waited at the old HSS was left with no alert and no word of that. This bug takes four centres for one phone, and the fifth is told.

**Left to try.** Passing a routed NOR on to the nodes needs a request of its own. By the code, ours needs a serving MME here, and a delivery's report would count as word of a registration.

**Test.** `MigrationTest.theNodesHearThatTheOldHssHasEndedItsWait` is expected to fail.
