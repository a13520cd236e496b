# New fields of a tariff missed the phones that had attached at level 6

**Found by** an independent tester of the operator's procedures, a model, on real processes.

**How it showed.** After an upgrade from 0.7.0, a profile got `barring`, `zoneCodes` and `ueUsageType`. The IDRs of phones that had attached earlier had none of them.

**Cause.** Such a ULR stored no features, which was read as an MME without any.

**Fix.** Such a ULR also left no time of its visit. From level 8 on, an update for that phone becomes a cancel with Reattach-Required, if its tariff needs any feature.

**Cost.** One attach for each such phone.

**Test.** `TariffsTest.aPhoneThatAttachedBeforeLevel7AttachesAgainForAFieldThatNeedsAFeature` failed without the fix.
