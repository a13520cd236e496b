# An import from Open5GS dropped the slice

**Found by** a tester, which was a model. A subscriber in SST 2 with an SD was imported with no note, and got SST 1, so its AMF found no slice to allow.

**Cause.** The reader was written before profiles had slices. It took the first slice's sessions and checked their fields, but not the slice's own. The export wrote SST 1 for everybody.

**Fix.** The first slice goes into the profile, and the export writes the profile's first. Unknown fields of a slice are noted. Further slices are still dropped, with a note.
At first an SD had to have six digits. A second tester showed that Open5GS stores `1` or `0x1` as typed, so those are read too.

**Cost.** Subscribers that were imported before keep SST 1 until the file is imported again with `--update`.

**Test.** `Open5gsTest.theSliceGoesInAndOutAgain`.
