# A returning phone could be refused three times in a row

**Found by.** An existing simulator test, when a change to recoveries moved its random moments.

**How it showed.** The old MME never answers cancels. In a scan of the first 15 s, by steps of 0.25 s, a phone that came back after 0 or 2.25 s was refused three times.

**Cause.** After the first unanswered copy the notice rested for only 1 s, even if a ULR had waited for it. A phone tries every 11 s, and could miss that gap.

**Fix.** A copy that kept a ULR waiting is always followed by the rest of 12 s.

**Cost.** If a cancel is lost and its phone has tried to return meanwhile, the repeat comes after 24 s, not 13. Resting only until 12 s after the last such ULR would be better, and was not tried.

**Test.** `EvidenceTrapsTest.aPhoneWhoseAttemptsJustMissTheGapBetweenTwoCancelsGetsInByItsThird`.
