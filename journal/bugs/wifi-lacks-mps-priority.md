# A responder has no priority on Wi-Fi

**Found by** a tester, which was a model, on real processes.

**How it showed.** The ULA had MPS-Priority and the SAA did not, though TS 29.273 8.2.3.1 demands it.

**Cause.** It was missing from the attributes that SWx sends.

**Fix.** It is among them.

**Test.** `Non3gppUserDataTest`.
