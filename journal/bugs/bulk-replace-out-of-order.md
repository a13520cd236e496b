# A bulk load with `replace` gave a row a number that only a later row freed

**Found by** the comparison of dry and real imports, and shown on real processes by an independent tester of provisioning.

**Cause.** `replace` read nothing, so a row could not know which number it freed, and did not wait for earlier rows that asked for it. For the same reason, a new
subscriber whose answer was lost was counted as updated when it was sent again.

**Fix.** The unread write only creates. A row that meets a subscriber reads it, and goes the way of `merge`. After a lost answer, a first version that equals the row counts as added.

**What remains.** If the subscriber was already there at its first version, equal to the row, and the answer is lost too, it counts as added. Nothing tells the two apart.

**Cost.** A row for an existing subscriber takes two more reads. New ones take none.

**Test.** `WritesTest.aReplacingRowDoesNotGetANumberThatOnlyALaterRowFrees` and `aReplacingRowWhoseAnswerWasLostCountsAsAdded`.
