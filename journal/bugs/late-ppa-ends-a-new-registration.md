# A late PPA ended a new registration

**Found by** an independent reviewer of the code, a model, by reading.

**How it showed.** A restarted S-CSCF answers a PPR with 5001, while the phone registers there again. The new registration then gets an RTR. A test of the state machine showed it.

**Cause.** The answer was matched by its host alone.

**Fix.** From level 8 on, it counts only if the PPR's copy came after the last MAR or SAR, and could not overtake an SAA. Otherwise the PPR is sent again.

**Cost.** A true refusal of a PPR can take effect 12 s later.

**Test.** `LateCopiesTest.theAnswerToAPprEndsNoLaterRegistration` failed without the fix.
