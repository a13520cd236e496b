# Adding or removing adminTls was logged as reloaded

**Found by.** A reading of the code by someone who did not write it.

**How it showed.** The reload succeeded, and the API went on as before.

**Cause.** The listener is made with or without TLS at the start, and a reload can only renew its certificate.

**Fix.** Such a reload is refused with "needs a restart".

**Cost.** None.

**Test.** `AgentProcessTest.aKeyThatDoesNotFitAndTlsForARunningApiAreRefused`.
