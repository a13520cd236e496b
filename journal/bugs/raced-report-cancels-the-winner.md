# A routed ULR just after one here had its own MME cancelled

**Found by** an independent tester of our fixes, a model, on real processes. No release had it.

**How it showed.** A route was taken out host by host. A phone registered here, and a moment later moved to an MME whose agent still had the route. That MME, the winner, got our CLR.

**Cause.** A report counts as overtaken if the registration here is newer than what the reporting site knew of. That shows only that it may be the older one, but we cancelled its MME.

**Fix.** Such a report owes no cancel. It also drops the cancel of a move that its MME is owed, since the phone may have returned there.

**Cost.** The loser of such a race keeps an unused context. As in 0.8.0, the registration here stands, so texts can go to the former MME until the range's Reset has made the phone register again.

**Test.** `RollbacksTest.anMmeWhoseRoutedUlrRacesWithOneHereIsNotCancelled`.
