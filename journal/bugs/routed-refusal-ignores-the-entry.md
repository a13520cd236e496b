# A routed refusal ignores the codes in an MME's entry

**Found by** a tester, which was a model, on real processes.

**How it showed.** An MME behind a relay had 5012 as both codes. While the old HSS was down it got 3002, after which Open5GS bars the tracking area.

**Cause.** Results of routing were replaced only for a direct peer built on freeDiameter, and by the connection's entry.

**Fix.** Every MME gets the codes of its own entry, as it does for our own refusals.

**Test.** `RetryCodesTest.alsoBehindARelayIfTheMmesEntrySaysSo`.
