# After a restore, a subscriber that was added again as barred kept its service

**Found by** an independent tester of provisioning, on real processes.

**How it showed.** A subscriber was added after the backup, and attached. After the restore, a PUT of its barred record got 201, and no MME got a CLR.

**Cause.** Only a change to a subscriber that existed could cut it off.

**Fix.** A creation that is barred, or whose profile has no APN, is cancelled at every MME that may have it, if the row is unlocated.

**Cost.** Until `hss reset --finish`, each such creation costs a CLR at each MME, and gets 503 while its partition owes 100,000 notices.

**Left, not tried.** A subscriber that the backup lacks is not cancelled by a DELETE that gets 404, nor by being added with other keys than its SIM has, or on a profile that forbids roaming.
The cluster has no earlier record to compare with. Add it, and run `hss subscriber cancel`.

**Test.** `UnlocatedTest.aSubscriberThatIsAddedAsBarredIsCancelled`. `deletingASubscriberThatTheBackupLacksCancelsIt` is expected to fail.
