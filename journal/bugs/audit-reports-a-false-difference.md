# `hss audit` reported differing sites on a healthy cluster

**Found by.** An independent tester of the operator's tools.

**How it showed.** With phones that changed MME ten times a second, 3 of 33 audits said that a site differed in `mme`.

**Cause.** A difference counts if it looks the same in four readings. A phone that left and returned between two of them looked unchanged.

**Fix.** A reading carries the index of the last ULR, which must stand still too. The sites are not required to agree on it.

**Cost.** Eight more bytes for each subscriber that is read over a link.

**Test.** `ComparisonTest.doesNotJudgeAPhoneThatReturnsBetweenTwoReadings`.
