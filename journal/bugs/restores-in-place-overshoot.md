# Restores into the running cluster raised SQNs beyond what cards accept

**Found by** an independent tester of backups, a model.

**How it showed.** Four `--overwrite` beside a follower raised SEQs by 1, 2, 3 and 4 steps, and every card refused its vector. The last had printed "50%".

**Cause.** The folder held the rows as each restore had raised them, but no piece said so. The next restore added all earlier jumps to them again.

**Fix.** Pieces state the surcharge, and [one rule](../one-rule-for-restored-sqns.md) uses it. A note counts only by as much as its total is above the folder's.

Pieces of format 4 state nothing. There the note names the folder's last piece, and a reader takes the note's surcharge for all that follow. We did not use the note's time, since a wrong clock would then lower SEQs.

**Cost.** A restore by 0.8.0 names no piece, so its jump is still added again.

**Test.** `RestoredSeqsTest.eachRestoreBesideAFollowerCostsOneStepAndOnlyCostsNone`, `soItDoesFromAFolderOfFormat4`, and the seeded histories.
