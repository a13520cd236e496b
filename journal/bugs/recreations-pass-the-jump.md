# Deletions and re-creations take a card past a restore's jump

**Found by** an independent tester of backups, a model.

**How it showed.** One IMSI was deleted and added 2,080 times while the follower was down. A restore then repeated 500 of 500 SQNs.

**Cause.** `Provisioner.create` adds a window with the `raiseOffset` that tells `Coverage` nothing.

**Fix.** It calls the one that counts the raise.

**Test.** `FarRaiseTest.aRecreationCountsAsARaise` failed without the fix.
