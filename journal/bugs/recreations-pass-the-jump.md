# Deletions and re-creations take a card past a restore's jump

**Found by** an independent tester of backups, a model. It is open.

**How it showed.** One IMSI was deleted and added 2,080 times while the follower was down. A restore then repeated 500 of 500 SQNs.

**Cause.** `Provisioner.create` adds a window with the `raiseOffset` that tells `Coverage` nothing. The one that takes the entry should mend it, but has not been tried.

**Test.** `FarRaiseTest.aRecreationCountsAsARaise` is expected to fail.
