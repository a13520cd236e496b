# Cancels for a routed range went through the log every 4 s, for each MME

**Found by** an independent tester of peers, on real processes. It came with the fix in `added-as-barred-keeps-service.md`.

**How it showed.** After a Reset whose prefix also covered a routed range, 2,000 barred subscribers were added to that range. With 100 MMEs, 200,000 notices were owed, none left, and the idle cluster used four times the CPU.

**Cause.** The rows counted as unlocated, so each owed a withdrawal to every MME. The agents hold those back while the route stands, and the nodes tried them again.

**Fix.** A put or a deletion says whether its IMSI is routed away. If so, and no MME is registered, it owes nothing, and is left to the range's own Reset. A Reset passes over what is still routed.

**Cost.** A withdrawal for a registered MME, or one by `hss subscriber cancel`, is still tried every 4 s while it is held back.

**Test.** `UnlocatedTest.nothingIsOwedForARoutedRangeUntilItsOwnReset`.
