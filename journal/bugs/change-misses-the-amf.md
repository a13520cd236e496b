# Some changes never reach the AMF

**Found by** testers, which were models, on real processes and by reading.

**How it showed.** A new default DNN, the withdrawal of local breakout and a new list of home networks were not told. An edit that a repeated notice had carried stayed at the AMF after it was undone. By the layout, one other change in 65,536 was missed.

**Cause.** The fingerprint added up the APNs' hashes, left their attributes out, and had 16 bits. A notice is built as it leaves, which nothing noted.

**Fix.** From level 10 [two hashes of 64 bits](../table-of-nodes.md#what-a-node-knows) cover every byte in its order. An edit counts each node that is owed a push as outdated.

**Test.** `AmfsTest.aNewDefaultDnnOrBreakoutOrListOfHomeNetworksHasThePhoneRegisterAgain`, and the rows of `NodeTableTest` that begin with edit.
