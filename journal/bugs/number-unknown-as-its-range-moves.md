# A valid number got 5001 as its range moved here

**Found by** an independent tester of Diameter peers, on real processes. It came in with [the fix for former numbers](old-hss-answers-for-a-former-number.md), and was never released.

**How it showed.** SRRs by number that were at the old HSS while their route was taken out got 5001 from us, 27 of 30. That is permanent, so those texts failed. It took no fault.

**Cause.** The answer was judged by the routes at its return. Its subscriber was by then ours, and any number for which the old HSS names one of ours was taken for a former one.

**Fix.** An answer that names the very subscriber by whose route the request left is passed on. If it names another of ours, and that one has the number by now, the centre gets 3002, and its repeat is served here.

**Cost.** None.

**Tests.** `MigrationTest.aTextThatIsAtTheOldHssAsItsRangeMovesGetsThatAnswer` and `aNumberThatCameHereMeanwhileIsNotCalledUnknown`. Both failed without the fix.
