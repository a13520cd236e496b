# A restore that was refused makes every later one count the time since (open)

**Found by.** An independent tester of the fix in `bug-restore-misses-an-earlier-life.md`, which caused it.

**How it shows.** `hss restore --overwrite` with a read-only token changes nothing. A restore of a fresh backup 45 days later jumped by 316 million, and 10 of 10 cards refused their first vector. No SQN repeats.

**Cause.** The ledger's line is written before the first write, as it must be. No later backup holds that restore, so the rule takes it for a cluster that may have served ever since.

**State.** Not tried. The fix stays, since it ended repeated SQNs. Checking the token first would close this way, but not a restore that is given up.

**Test.** `RestoreHistoryTest.aRestoreThatWasRefusedDoesNotCountTheTimeSince`, expected to fail.
