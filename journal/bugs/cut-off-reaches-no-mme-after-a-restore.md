# After a restore, a bar or a deletion reached no MME for some phones

**Found by.** An independent tester of the operator's tools, who also suspected the case of a backup of 0.6.0. A design review found the
ignored prefix. Both are models.

**How it showed.** A bar, deletion, new keys or cancel sent no CLR for a phone of which an SMS centre had reported a delivery, for one that
the backup held as deleted, and for one that was imported after the restore.

**Cause.** "Has not registered here" was read from the registration's index and a count of rows. Reports and deletions set that index too,
and the count was taken before the import.

Two relatives:

- A cut-off went only to the MMEs that were on the list at that moment. A backup of 0.6.0 names none, and any backup lacks the MMEs that
  came after it. The manual said to repeat the bar after the Reset, but a repeat changes nothing, and so sent nothing.
- `hss reset --prefix` put every SIM that never registered under suspicion, and not only its range.

**Fix.** A row is located once it remembers a ULR, and later rows count too. The list is kept for everyone or for the ranges that were
reset. A partition keeps a bit for each unlocated row that is cut off, and cancels those at each MME that joins the list. A restore starts
the list even if it is empty, and a Reset adds the MMEs that it knows before its round as well as after it.

We turned such a bit down in [cutting-phones-off.md](../cutting-phones-off.md), because a Reset years later would cancel every tombstone. Here
it is set only between a restore or Reset and `hss reset --finish`, which clears it.

**Cost.** Until `--finish`, deleting an unused SIM costs a CLR at each MME even if the SIM was added later. A partition that owes 100,000
notices takes no new MME while it has such rows, and the Reset then exits 1 and must be repeated.

**Test.** `UnlocatedTest` and `RestoredRegistrationsTest`, with the planted bug `report-locates-a-phone`. `CutOffTest` asserted that a
subscriber who is added later is cancelled nowhere. That was the bug, so it now asserts the opposite.
