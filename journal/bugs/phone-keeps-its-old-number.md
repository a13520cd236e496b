# After a change of number, a phone kept the old one at Kamailio

**Found by** an independent tester of real outside software, a model, on real processes.

**How it showed.** With its default timers, Kamailio still had the contact when the phone registered again. It sent a refresh, and kept the old identities.

**Cause.** Kamailio does not take new identities in a refresh, and the HSS accepted one.

**Fix.** From level 8 on, a refresh gets 5007 after a change of identities, until a first registration has succeeded.

**Cost.** With those timers the phone is refused until Kamailio has dropped the contact. The manual names them.

**Test.** `ScscfNoticesTest.afterANewNumberOnlyAFirstRegistrationPasses` failed without the fix.
