# After a mistaken route, a bar, new keys or a deletion reached no MME

**Found by** an independent tester of provisioning, on real processes. It came with the fix in `returning-range-names-a-replaced-mme.md`.

**How it showed.** A route covered registered phones for a few seconds, in which they were barred, rekeyed or deleted. Once it was taken out, `hss subscriber cancel` found no MME.

**Cause.** The change ended the registration, and the agent reported its CLR as accepted without sending it. Nothing named the MME any more.

**Fix.** The agent reports such a withdrawal as unwritten, so it stays owed and goes out when the route does. The old HSS's acceptance of a ULR, or the range's Reset, drops it.

**Cost.** Until then it counts among the notices owed, and is tried every few seconds.

**Test.** `MigrationTest.aChangeHereReachesNoPhoneOfTheOldHss`, which had expected the wrong outcome, and `UnlocatedTest.aWithdrawalThatWasHeldBackEndsOnceTheOtherHssHasThePhone`.
