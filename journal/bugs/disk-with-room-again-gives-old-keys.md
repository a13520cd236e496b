# A node whose full disk had room again gave vectors of deleted SIMs

**Found by.** An independent tester who checked a record of clients' requests under faults.

**How it showed.** Sixteen subscribers were deleted while one node's disk was full. Its site rightly answered 5001, until the disk had room again. It then gave their vectors for about 40 ms.

**Cause.** A replica asks the others before it trusts its keys after a start, a pause or a cut. A full replica stands still like one that is cut off, but it still hears the other sites, so the end of that was no such event.
Until the owner's next message it did not know that it was behind.

**Fix.** For its keys, a full replica counts as out of touch.

**What failed.** A first test asked for one vector after another, and passed without the fix: each answer took longer than the gap. The test now sends an AIR every 5 ms and waits for none.

**Cost.** When room returns, that node's AIRs wait for the owner's word, or 0.64 s at most.

**Test.** `FullDiskTest.withRoomAgainItGivesNoVectorOfASimThatWasDeletedMeanwhile`.
