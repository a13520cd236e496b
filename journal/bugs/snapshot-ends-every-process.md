# A bug in a snapshot or a comparison ended every site's process

**What happened.** It was known from the design, and an expected failure showed it. All three sites run the same encoders, and a comparison does so at the same moment.

**Cause.** Checkpoints, transfers, standbys and digests encoded the state outside any bulkhead.

**Fix.** A `Snapshot` catches what it throws, since it only reads, and says that it has failed. A checkpoint is then deleted and tried again after 5 s, a transfer is abandoned, and a standby is begun anew. A digest is dropped, and the notices' timer has a bulkhead too.

**What is left.** The shard's log grows until a checkpoint succeeds.

**Tests.** `PoisonTest.aBugInASnapshot…` and `aBugInAComparisonEndsNoProcess`.
