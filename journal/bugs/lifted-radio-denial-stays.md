# A lifted denial of NR stays in force at Open5GS

**Found by** a tester, which was a model, that applied our notices by Open5GS's rules.

**How it showed.** The notice left `ratRestrictions` out, and that AMF then keeps its list.

**Cause.** Empty arrays are never written.

**Fix.** A notice has that list even if it is empty, which Open5GS's `update_rat_res_array` takes as clearing it. A REMOVE was not chosen, since it would name a member that the replacement before it lacks.

**Test.** `UecmTest.aChangeNamesTheDeniedRadiosAlsoIfThereAreNone`. No real AMF was run.
