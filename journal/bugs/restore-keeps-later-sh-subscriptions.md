# A restore kept Sh subscriptions that the backup lacks

**Found by** an independent tester of backups, a model.

**How it showed.** A subscription from after the backup was still there after `--only` and `--overwrite`.

**Cause.** A write could only add subscriptions.

**Fix.** From level 8 on, a restore's write ends the others, once their servers are owed its PNR.

**Cost.** A server that subscribed since must subscribe again, as it does at the next registration.

**Test.** `RestoredRowsTest.aSubscriptionThatTheBackupLacksEnds`.
