# A route by IMSI misreads a NAI that has no leading digit

**Found by** a tester, which was a model, on real processes.

**How it showed.** S6b requests for `IMSI@nai.epc…` missed their ranges, and went to the default route's server.

**Cause.** The first digit was always taken for the EAP method's.

**Fix.** It is dropped only if it cannot be the IMSI's: the name has 16 digits, begins as no MCC does, or begins with 6 and fits its realm only without it.

**Test.** `ApplicationRoutesTest.aRangeReadsEachStandardIdentity`.
