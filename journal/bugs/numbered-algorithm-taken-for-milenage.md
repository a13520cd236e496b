# XOR and TUAK cards passed as Milenage if a column numbered the algorithm

**Found by** an independent tester, a model, with an export of OsmoHLR's tables.

**Cause.** The importer knew the names of the algorithms that it refuses. Any other value passed, and the column was listed as ignored.

**Fix.** `KeyUse` turns that round. It lists the columns that say how keys are used, and for each the values that mean the usual Milenage. Any other value is refused.
That also covers Milenage's constants, the length of IND, `op_type`, and an OP under a name that we do not read. Open5GS's fields and a heading's numbers go by the same list.

**An option that lost.** Refusing every number would have shut out all of OsmoHLR's cards, so its 5 is known, in its own column alone.

**Cost.** An algorithm of 0, which once passed as "not encrypted", is refused too. A column whose name says nothing, with a number in it, is still dropped.

**Test.** `KeyUseTest`.
