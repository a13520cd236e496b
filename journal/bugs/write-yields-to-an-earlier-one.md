# A slow write yielded to one that had been acknowledged before it was sent

**Found by:** The project's audit, in faults and in its upgrade from 0.8.0.

**How it showed:** A PATCH or a DELETE with no rival got the 503 of a late write.

**Cause:** A replica dates a write by what it had applied at its arrival. One that was catching up then had not applied the caller's own previous write.

**Fix:** A single write that has yielded asks each site for its date, and goes again if one is later.

**Test:** `RacingWritesTest.aWriteAtASiteThatWasBehindDoesNotYieldToAnEarlierOne`.

**A second round:** A replica that had started or moved since the write arrived knew no stamps, and the other sites' dates could not pass an earlier write that had taken effect since. A write that has yielded is now sent through each site in turn, and any may let it pass (`norDoesOneWhoseReplicaIsNewerThanItself`).

**Cost:** A true 503 of this kind comes three attempts later.
