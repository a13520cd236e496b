# A restore to an earlier time left SIMs attached that it removed or barred

**Found by** an independent tester of backups, a model.

**How it showed.** After `--until` into a new cluster, no CLR came for a SIM that had since been added, unbarred or given other keys.

**Cause.** Rows came from the chosen time and registrations from the end, and nothing compared the two.

**Fix.** `ServiceLosses` compares each attached SIM's restored row with its last one, and the restore owes its MME a cancel.

**Cost.** Two more passes with `--until`, and about 50 bytes of memory for each attached phone.

**Test.** `RestoredCancelsTest.anEarlierTimeTakesServiceFromSimsThatGotItLater`.
