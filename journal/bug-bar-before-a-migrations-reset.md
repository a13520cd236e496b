# A bar just before a migration's Reset reached no MME

**Found by.** A model that read the migration's steps while it fixed other notices. Shown in a unit test, not on real processes.

**How it showed.** A subscriber was barred or deleted after its range left `routes`, and before `hss reset --prefix`. No CLR was owed, then or later.

**Cause.** Only the Reset marks a range's phones as attached somewhere unknown. A change before it found no MME, and left no trace.

**Fix.** A partition notes each row that is cut off with no registration. The Reset of a range cancels those that are still barred or deleted, at each MME.

**Open.** New keys and `hss subscriber cancel` in that gap still reach no MME; the cancel's answer lists none. The nodes do not know the routes, so they cannot tell such keys from those of
`hss import --update` in step 1, and a cancel for those could detach the whole range. Telling the nodes when a route ends was not tried.

**Cost.** One bit for each row, in memory and in snapshots. The first Reset of a range sends each MME a CLR for each unused SIM of it that was barred or deleted here.

**Tests.** `UnlocatedTest.theResetOfARangeCancelsThoseWhoWereBarredOrDeletedBeforeIt` failed before. `theResetOfARangeCancelsThoseWhoGotNewKeysBeforeIt` is expected to fail.
