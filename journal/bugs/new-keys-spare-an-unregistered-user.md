# New keys sent no RTR for an unregistered user

**Found by** an independent tester of Cx and Sh, a model, on real processes. Another showed with Kamailio that calls then ring the old SIM.

**How it showed.** A call to an unusual spelling of the number makes Kamailio send a SAR for an unregistered user, though it holds the contact. After new keys it got no RTR.

**Cause.** RTRs came from comparing the keys with those of the last MAR. An unregistered user needs no MAR, so it would have been terminated at every request, and was left out.

**Fix.** From level 8 on, the change of keys itself ends the assignment, in any state. It also turns an RTR that a replaced S-CSCF is still owed into a termination. The new SIM's MAR there would else have erased that debt.

**Test.** Both `ScscfNoticesTest.newKeysReach…` failed without the fix. The first tester's case no longer shows.
