# An export for Open5GS had only one slice

**Found by** a model, which listed it among the known issues.

**How it showed.** A profile with the slices 2 and 3 was written with slice 2 alone. The command said only that some fields of tariffs were lost.

**Cause.** [An earlier fix](import-drops-the-slice.md) had the writer take just the first.

**Fix.** It writes each slice with its own APNs. Open5GS's HSS gives an MME only the first slice's sessions, so that slice still gets every APN. The command says so if one does not belong there, or if it has left out a slice with no APN.
An import still keeps only the first slice, and says that.

**Test.** `ExportLossesTest.andBothOfTwo` and `aFurtherSliceHasOnlyItsOwnApns`. We did not load such a file into Open5GS.
