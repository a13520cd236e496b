# A restore stripped numbers that were exchanged since the backup

**Found by** a reading of the code by someone who did not write it, and an independent tester of the operator's tools.

**How it showed.** After `hss restore --overwrite`, two subscribers who had swapped numbers had none, and so had 97 of 100 whose
numbers a wrong file had shifted.

**Cause.** A row is refused while another subscriber holds its number. The one retry sent such rows without numbers, which freed
them, and nothing handed them back.

**Fix.** The refused rows go in without numbers, and then again with them. After the first of these passes every subscriber of the
backup holds its own number or none, so one more is enough. A number that the backup holds twice goes to its last holder, which
was read later; it used to go to the first. Every subscriber that differs from its row is named, and the restore goes on to enter
the MMEs.

**What lost, and wrong guesses.** Sending every row without its number first is simpler, but on a serving cluster every SRR would
get 5001 meanwhile.

**Cost.** A restore with refusals reads the file three more times. The refused subscribers have no number between two passes.

**Test.** `WholeRestoreTest.numbersThatMovedSinceTheBackupGoBack` and `aNumberThatMovedDuringTheBackupGoesToItsLastHolder`, which
failed before.
