# A drained node never stood in for its dead sibling

**Found by** a tester, which was a model, on real processes.

**How it showed.** Beside a suspended site, a node died while its only sibling was drained. Its partitions were never rebuilt, so their ULRs failed at both sites until the operator undrained the sibling.

**Cause.** `Placement` dealt a lost node's partitions only to undrained nodes. With none left, they stayed with their dead home. The drained node did rebuild its own.

**Fix.** A drain yields if the home is given up and no other node can take the partition, as a site's drain does for ownership. The partitions leave again when another node can take them.

**Cost.** A node that was drained for maintenance can have partitions again. `hss status` shows that.

**Test.** `LostNodeTest.evenIfAllItsSiblingsAreDrained`, and the planted bug `drained-node-never-stands-in`.
