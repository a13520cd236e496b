# A hub with `screening: log` counted as a relay of ours

**Found by.** An independent tester of the fixes of the relay and the border, a model. No release had it.

**How it showed.** A partner's MME that it had carried once got 5003 through another hub.

**Cause.** The rule for [nameless hosts](partner-borrows-a-nameless-host.md) asked whether screening was enforced.

**Fix.** It asks whether the relay is external.

**Test.** `BorderTest.aHubWhoseScreeningOnlyLogsIsNeitherOursNorRefused`.

**Cost.** It brought [two regressions](logging-hub-gets-no-cancel.md), since mended.
