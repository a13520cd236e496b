# A resumed import skipped rows in a cluster that was founded anew

**Found by** an independent tester of provisioning, a model.

**How it showed.** `--resume` said "5,000 added", and the cluster had 3,999.

**Cause.** The note of progress named a cluster by its master key and surcharge, which a new cluster from the same files shares.

**Fix.** The note also has the random id by which continuous backups know a cluster. `GET /v1/cluster/id` gives it.

**Cost.** An agent of 0.8.0 has no such call, so an import through one cannot be resumed. It must start afresh.

**Test.** `DisturbedImportTest`.
