# After a waiver, an absent MME that never had the phone kept its new SIM out

**Found by** an independent tester of our fixes, a model, on real processes. No release had it.

**How it showed.** After a waiver and its Reset, one MME was away and a subscriber got new keys. Every attach got 3004, if the phone's last ULR had changed its connection, or once `hss reset --finish` had run.

**Cause.** A new SIM waits until its former MME has accepted the withdrawal. [After a waiver](reset-after-a-waiver-sends-no-cancel.md) every MME is owed one, and we told the former MME from the suspects by comparing carriers with the row's. But the row's could be "any route", like theirs. And we compared only while the row was in doubt, which `--finish` ends.

**Fix.** From level 8 on, a suspect's notice says so itself, by the route `NO_ULR`.

**Cost.** A suspect whose own ULR for that IMSI has waited counts as a former MME, until it accepts its withdrawal. And we do not wait for an MME whose registration the waiver lost, so it can still hand on the old SIM's context while it is away.

**Test.** `UnlocatedTest.afterAWaiverANewSimWaitsForItsFormerMmeButForNoMereSuspect`.
