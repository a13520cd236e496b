# A cluster could be opened after its restore had broken off

**Found by** a model, which listed it among the known issues.

**How it showed.** The command succeeded with one subscriber loaded, and checked nothing if no API was named. Every missing subscriber's phone would be told that it is unknown.

**Cause.** Only the ledger recorded a restore's end, and the command does not know the ledger.

**Fix.** A restore's last step tells the cluster, which counts that as it counts undos. The command needs the API, and refuses until then. It lies in the cluster and in no file, since the restore and the opening may run on different machines.

**Cost.** A script that opens a cluster must name its API. An agent of 0.9.0 does not know of the count, and the command then checks only for subscribers.

**Test.** `RestoreChainTest.aClusterIsNotOpenedUntilItsRestoreHasEnded`.
