# A range that returned cut rightful phones off Wi-Fi and 5G

**Found by** a tester, which was a model, on real processes before the release.

**How it showed.** A bar and its lifting, or new keys, were copied here while the range was routed away. At its return the phones lost their AAA server and AMF, and a refresh in the IMS was refused. No MME got a cancel.

**Cause.** The table had no event for a copied write, so it counted as our own. Its withdrawals waited for the route's end.

**Fix.** `onCopied` is that event. Copied keys end nothing, and a copy that lifts every restriction drops the withdrawals. Those of our own new keys, deletions and cancels are marked, and stay. A node that has registered here since the last rollback is cut off as before, since the route may be a mistake.

**Cost.** A phone that may not roam freely is still cut off once, as at its MME. A stored S-CSCF hears of a copy at once, since Cx follows no route.

**Test.** `NodeTableTest`: the rows with a copy. `ServingNodesTest.keysThatAreCopiedFromAnotherHssRefuseNoRefresh`. The planted bug is `copy-counts-as-our-own`.
