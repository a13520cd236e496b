# `--accept-damage` repeated SQNs, or restored nothing

**Found by** two independent testers, both models.

**How it showed.** One flipped bit in an empty piece hid a later raise by 34 million, and 500 of 500 SQNs came again. A missing or empty file of changes ended the restore, even an old one.

**Cause.** The reader stopped at the first bad piece, though each is sealed by itself. Missing files and bad heads were found outside the handler of damage.

**Fix.** The reader seeks the next piece, and takes bounds and lifts from all sound ones. Every kind of damage goes to the one handler. A bad full backup gives way to the one before, and lost changes to their full backup.

**Cost.** A damaged span makes the restore read the one before it too. A raise in the damaged piece itself is lost, and the warning says so.

**Test.** `DamagedFolderTest`.

The tester's script restores copies of its folder into a running cluster. A copy now counts as another folder, so that is refused while the original's follower is stopped. With that follower given up first, all four of its cases restore.
