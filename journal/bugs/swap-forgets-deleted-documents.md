# After a swap, a stale write could revive a deleted document

**Found by.** An independent tester of Cx and Sh, a model, by reading.

**How it showed.** In our test, an API write with the sequence number of a former document passed at the new SIM.

**Cause.** The marks of deletions stay with the old SIM.

**Fix.** The new SIM gets one mark that says that its deletions are unknown, so a new document there needs the number 0. Carrying the marks would have changed the format of every subscriber's IMS data.

**Test.** `RepositoryTest.norOneThatWasDeletedBeforeASwap` failed without the fix.

**Cost.** After a swap, a document that never existed gets 409 too, unless its number is 0.
