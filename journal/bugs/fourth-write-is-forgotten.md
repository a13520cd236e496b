# A repeat takes the phone back after three more writes

**Found by** the simulator, and on Cx by the table's test.

**How it showed.** An AMF's repeat with an idempotency key, but no timestamp, took effect again. The model had been taught to excuse it. On Cx one move was enough, since it has two writes.

**Cause.** A row keeps three keys.

**Fix.** From level 10, a key that drops out within four minutes goes to a ring of 512 for its partition and kind, as a ULR's does. The model excuses such a repeat only below that level.

**What stays.** A repeat with no key, timestamp or mark has the bytes of the phone's return.

**Test.** The rows of `NodeTableTest` that begin with repeat, with the planted bug `fourth-write-is-forgotten`, and `FiveGTrapsTest.aRepeatIsKnownByItsKeyOrByItsTimestamp`.
