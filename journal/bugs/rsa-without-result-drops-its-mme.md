# An RSA with no result dropped its MME from the report

**Found by.** A lead of an independent tester, confirmed by a test.

**How it showed.** The MME was neither confirmed nor named.

**Cause.** Reading the result threw before the outcome was noted, which also reset the connection.

**Fix.** It is reported as an answer with no result.

**Cost.** None.

**Test.** `BehindRelaysTest.anMmeWhoseRsaHasNoResultIsReported`.
