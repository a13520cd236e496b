# A returning phone could be refused three times in a row

**Found by.** An existing simulator test, when a change to recoveries moved its random moments.

**How it showed.** The old MME never answers cancels. In a scan of the first 15 s, by steps of 0.25 s, a phone that came back after 0 or 2.25 s was refused three times.

**Cause.** After the first unanswered copy the notice rested for only 1 s, even if a ULR had waited for it. A phone tries every 11 s, and could miss that gap.

**First fix, undone.** A copy that kept a ULR waiting was always followed by the rest of 12 s. A lost cancel was then repeated after 24 s, not 13, which broke the manual's promise.

**Fix.** The first rest is 1 s again, and the repeat takes the connection of the ULR that waited. A ULA by that connection is behind the CLR, so the phone's next attempt is not blocked.

**Limit.** Behind a relay, or at an MME that changes its connection with each attempt, no order is kept. A phone that misses the gap there still needs a fourth attempt, if its MME answers no cancel at all.
No rest serves both: attempts at 0, 11 and 22 s all fall within the 12 s of a copy, unless the repeat waits for 22 s.

**Test.** `EvidenceTrapsTest.aPhoneWhoseAttemptsJustMissTheGapBetweenTwoCancelsGetsInByItsThird` fails without the change of connection, and `anUnansweredCancelIsRepeatedAfter13SecondsThoughAUlrHasWaitedForIt` with the first fix.
