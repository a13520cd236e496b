# A partner's rightful alerts were refused

**Found by.** An independent tester of the fixes of the relay and the border, a model. No release had it.

**How it showed.** An ALR got 5003 if the centre had asked by IMSI, the number was ported, the alert named another number of the subscriber, all agents had restarted, or the table of blocks was full.

**Cause.** [An earlier fix](partner-alerts-for-any-number.md) demanded that our centres had asked that realm about the number's block.

**Fix.** That fix is undone. Learning from answers, or trusting the ALR's IMSI, would leave an alert by number alone refused after a restart.

**Test.** `BorderTest.anAlertPassesThoughNoAgentRemembersTheCentresRequest`.

**Since then** [the country code decides](partner-alerts-for-any-number.md), which needs no memory.
