# A bar misses the S-CSCF that has restored a user

**Found by** a tester, which was a model, on real processes.

**How it showed.** A spare S-CSCF fetched a dead one's user with NO_ASSIGNMENT, and got the profile and the contact. It heard of no bar and no new keys.

**Cause.** That SAR was only a read.

**Fix.** From level 10 it takes the user over, as any other SAR does once the I-CSCF has given the former up.

**Test.** `ServingNodesTest.aSpareScscfThatFetchesADeadOnesUserHearsOfItsBar`.
