# Routes by range missed standard identities

**Found by.** An independent tester against the standards, a model.

**How it showed.** A UDR's User-Identity, a tel or SIP URI, and the root NAI of a 14-digit IMSI fitted no range.

**Cause.** They were not read, and a NAI's first digit was dropped only at 16 digits.

**Fix.** They are read. A root NAI is known by its realm, which begins with `nai.` or `wlan.`.

**Test.** `ApplicationRoutesTest.aRangeReadsEachStandardIdentity`.

**Cost.** Such requests now leave by a range's route, where a default took them.
