# A PPR stayed with an S-CSCF's dead Diameter host

**Found by** an independent tester of the fixes to Cx, a model, on real processes. 0.8.0 has it too.

**How it showed.** One host registered a phone and went away, and the service changed. Another host with the same Server-Name refreshed the registration without asking for the profile. It got no PPR in 40 s.

**Cause.** The subscriber passed to the second host, but what was owed to the first did not.

**Fix.** From level 8 on, the host that takes the subscriber is owed the PPR instead.

**Test.** `ScscfNoticesTest.aPprGoesToTheHostThatHasSpokenLast` failed without the fix.

**Cost.** If the first host was about to answer, the S-CSCF gets the profile again.
