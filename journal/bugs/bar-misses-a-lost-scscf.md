# A bar misses an S-CSCF that a restore has lost

**Found by** a tester, which was a model.

**How it showed.** After a restore, an S-CSCF whose registration the backup lacked got no RTR for a bar. It served the phone until the next refresh.

**Cause.** We had [left it out](../table-of-nodes.md#the-s-cscf), since Kamailio is silent for a user that it lacks.

**Fix.** From level 10, while track of a subscriber is lost, a bar, new keys or a deletion goes to every S-CSCF that its partition knows. That RTR is marked as unsure. It holds no MAR back, and ends after three silences.

**What is left.** An S-CSCF that serves nobody in the partition at that time is not told later, as an AMF is. None is told while the partition owes 50,000 notices.

**Test.** `ServingNodesTest.andOneThatTheBackupLacks` and the three after it, and the S-CSCF's column of `NodeTableTest`, with a planted bug.

**Cost.** Until `hss reset --finish`, each such write sends up to three RTRs to each S-CSCF. A silent one holds a SAR on another connection back for up to 12 s.
