# At a lone site, an agent refused AIRs that a former holder could serve

**Found by** an independent tester of fixes to the core, a model, on real processes.

**How it showed.** A node was given up, its site was cut off, the stand-in died, and the first node started again. No keys had changed. Its own agent served 33 of 48 phones, and one that had heard the stand-in only 18.

**Cause.** `ReplicaMap` looked for a former holder only if the latest had said that it could not serve. A dead one says nothing.

**Fix.** It also looks if the latest has no link. It still passes over a holder whose keys it knows to be replaced.

**Test.** `LastIssuerTest.afterItsSuccessorHasDiedItIsAskedUnlessKeysHaveChanged` failed without the fix.
