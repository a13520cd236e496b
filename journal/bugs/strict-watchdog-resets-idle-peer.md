# A short watchdog reset an idle peer with strictWatchdog

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** With `watchdogSeconds: 6`, healthy peers were reset as silent.

**Cause.** A DWR within 6 s of the last was dropped, and the watchdog counted it as unanswered.

**Fix.** It stays owed, and goes when the 6 s are over.

**Cost.** None.

**Test.** `PeerTimingTest.aStrictPeerThatAnswersEveryDwrStaysUnderAShortWatchdog`.
