# A change of keys locked the cluster's own backups out

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After a new master key, `restore FILE --only` refused the file. After a new backup key, no export could read the folder.

**Cause.** The ledger knows a cluster by its master key, and `hss export` took one `--key`.

**Fix.** A backup of format 5 names its cluster, which `--only` accepts too. The export takes several keys.

**Cost.** For an older or a local backup, take any backup after the change, so that the ledger lists the new key.

**Test.** `BackupContentsTest.itNamesItsClusterAndTheCentresThatWait`.
