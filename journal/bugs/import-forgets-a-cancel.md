# An import of a routed range forgot `hss subscriber cancel`

**Found by** a reading of the code, by a model, and then an independent tester of peers, on real processes.

**How it showed.** A routed IMSI was cancelled, or had got new keys while it was ours. Any later write under the route, such as `hss import --update`, left the range's Reset with no CLR to send.

**Cause.** Keys that are written under a route are a copy of the old HSS's, and revoke nothing. The code marked the row all the same, and then had every such write clear the mark, whoever had set it.

**Fix.** Such keys set no mark. Only adding the subscriber afresh under the route clears one, as does giving the range back.

**Cost.** None.

**Test.** `UnlocatedTest.anImportUndoesNeitherACancelNorASwap`.
