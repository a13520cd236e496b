# A static IPv6 address goes to the SMF as it was typed

**Found by** a tester, which was a model, on real processes.

**How it showed.** With leading zeros, `sm-data` failed TS 29.571's pattern.

**Cause.** The text was only put in lower case.

**Fix.** It goes out in the form of RFC 5952.

**Test.** `SdmTest.aStaticIpv6AddressGoesOutInItsOneForm`.
