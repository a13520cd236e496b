# An agent's own repeat turned good answers into 3002

**Found by.** An independent tester who checked a record of requests against the promises.

**How it showed.** When one link was cut, 7 to 15 ULRs for unknown IMSIs got 3002 in place of 5001, and so did some of two ULRs that raced
for one phone.

**Cause.** The agent gave up its attempts at a replica that fell behind, and asked another site. If the first attempt had taken effect and
been superseded, the second was refused as an old copy. And after an abandoned attempt, every refusal became 3002.

**Fix.** A repeat is marked. If its first attempt took effect and was superseded, it is answered like an overtaken ULR: success, and then a
CLR. A refusal by the subscription stands if no attempt has taken effect, and its key is then kept for 12 s (`DeniedRequests`). Passing such
refusals on without that was rejected: the first attempt could still register a subscriber who had been added meanwhile.

**What is left.** A ULR that the detour delays for over 0.5 s still yields to a registration made meanwhile, and gets 3002.

**Cost.** One more round trip for a superseded repeat.

**Test.** `ArrivalTrapsTest.anAgentsRepeatOfASupersededUlrSucceedsAndTakesNoEffect` and `anAgentsRepeatIsToldThatTheSubscriberIsUnknown`;
`RegistrationsTest.anAttemptThatComesAfterItsRepeatWasDeniedTakesNoEffect` and `aRepeatIsNotDeniedIfItsFirstAttemptTookEffect`.
