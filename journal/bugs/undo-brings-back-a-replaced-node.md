# Undoing a deletion brings back nodes that had been replaced

**Found by** a tester, which was a model, on real processes.

**How it showed.** `hss restore --until --only`, over four minutes after a deletion, gave phones the AMF, gateway, AAA server and S-CSCF of that time.

**Cause.** The restore sent those nodes, and the cluster took them if the row had no write of such a node. A burial erased that mark.

**Fix.** A restore into a running cluster sends no nodes, since that cluster knows better. This needs no new level.

**Test.** `AmfBackupTest.aRestoreIntoTheRunningClusterBringsNoNode`.
