# Any subscriber's body could have 256 KiB

**Found by:** A reader of the promises, a model.

**How it showed:** Release 0.8.0 promises 413 for a body over 64 KiB. A PUT of 200 KiB of blanks got 200, and the API's description had no 413 at all.

**Cause:** We had raised the limit for every subscriber, so that an answer with much Sh data can be sent back.

**Fix:** Only Sh data and owed notices count beyond the 64 KiB, at the size of their longest escapes.

**Test:** `WritesTest.aBodyHasRoomForAllRepositoryDataWithItsEscapes`. It sent blanks, and now sends a real document.

**Cost:** A body over 64 KiB that cannot be parsed gets 413, with the reason, in place of 400.
