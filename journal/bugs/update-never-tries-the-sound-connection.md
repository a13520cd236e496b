# An update never tried its MME's sound connection

**Found by** an independent tester of peers, on real processes.

**How it showed.** An MME was connected to two sites, and one connection went silent while TCP still acknowledged. Its phones got another number. Every IDR took the silent connection, and the phones were then detached.

**Cause.** A notice changed its route after four failures, and an update gives way to a cancel after three silences. A cancel likewise spent four copies of 12 s each on a silent connection.

**Fix.** One silence uses a route up. Not so if a ULR has waited for that copy, since the next must take that ULR's way.

**What failed.** At first that way was ignored after an earlier silence, and an independent tester's phones were refused twice. A copy that was awaited now clears the count.

**Cost.** A phone that returns by its usual connection can get 3004 while a repeat is open on another. An MME with three or more silent connections can still lose its phones to the cancel.

**Test.** `NoticeTrapsTest.aNoticeThatMeetsSilenceIsRepeatedByAnotherConnection` and `afterSilencesACancelStillTakesTheWayOfAUlrThatWaited`.
