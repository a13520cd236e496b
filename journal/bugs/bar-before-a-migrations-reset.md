# A bar just before a migration's Reset reached no MME

**Found by.** A model that read the migration's steps while it fixed other notices. Shown in a unit test, not on real processes.

**How it showed.** A subscriber was barred or deleted after its range left `routes`, and before `hss reset --prefix`. No CLR was owed, then or later.

**Cause.** Only the Reset marks a range's phones as attached somewhere unknown. A change before it found no MME, and left no trace.

**Fix.** A partition notes each row that is cut off with no registration. The Reset of a range cancels those that are still barred or deleted, at each MME.

New keys, a deletion and `hss subscriber cancel` also [mark the row as revoked](reset-comes-before-a-cancel.md), and the Reset cancels it whatever its record says by then.
The keys of `hss import --update` in step 1 must not, or they could detach the whole range. The nodes do not know the routes, so each put now says whether its IMSI is routed away. Such a put takes the mark off.

A ULR in the gap waits for its MME's cancel, and leaves the mark on, only if another HSS has had the row. Otherwise every SIM that gets its keys at the sale would be cancelled at every MME.

**Cost.** Three bits for each row, in memory and in snapshots. The first Reset of a range sends each MME a CLR for each unused SIM of it that was barred, deleted or given new keys here.
If a range is imported with no route, and its keys are corrected before its Reset, its phones attach again.

**Tests.** `UnlocatedTest.theResetOfARangeCancelsThoseWhoWereBarredOrDeletedBeforeIt` failed before. `theResetOfARangeCancelsThoseWhoGotNewKeysBeforeIt` was expected to fail, and now passes.
`butNotThoseWhoseKeysAnImportCorrectedOrThatNoOtherHssHasHad` and `aUlrBeforeTheResetOfItsRangeDoesNotHideAReplacedSim` cover the rest.
