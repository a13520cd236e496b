# Restores into the running cluster raised SQNs beyond what cards accept

**Found by** an independent tester of backups, a model.

**How it showed.** Four `--overwrite` beside a follower raised SEQs by 1, 2, 3 and 4 steps, and every card refused its vector. The last had printed "50%".

**Cause.** The folder held the rows as each restore had raised them, but no piece said so. The next restore added all earlier jumps to them again.

**Fix.** Pieces state the surcharge, and [one rule](../one-rule-for-restored-sqns.md) uses it. A note counts only by as much as its total is above the folder's.

**Cost.** It needs level 8.

**Test.** `RestoredSeqsTest.eachRestoreBesideAFollowerCostsOneStepAndOnlyCostsNone`, and its seeded histories.
