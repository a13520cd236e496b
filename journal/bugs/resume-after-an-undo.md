# An import that `restore --only` had undone was resumed

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** `--resume` skipped the rows that the restore had deleted, counted them as added, and exited 0.

**Cause.** An import knows a restore by the surcharge, which `--only` leaves alone.

**Fix.** The cluster counts each `--only` before its first write, and the import's note has that count.

**Cost.** Any `--only` makes an interrupted import start afresh. One by the `hss` or through an agent of 0.8.0 is not counted.

**Test.** `BackupContentsTest.itNamesItsClusterAndTheCentresThatWait` checks the count.
