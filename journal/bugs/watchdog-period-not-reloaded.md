# A new watchdogSeconds did not reach open connections

**Found by.** A reading of the code by someone who did not write it.

**How it showed.** Open connections kept the period that they began with.

**Cause.** The timer took it once.

**Fix.** A reload sets it on each connection.

**Cost.** None.

**Test.** `PeerTimingTest.aNewWatchdogPeriodHoldsForOpenConnections`.
