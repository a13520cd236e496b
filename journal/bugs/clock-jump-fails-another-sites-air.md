# A node's clock jump failed the AIRs that another site had sent it

**Found by** seed 3423, the only one of 4,000 that failed before the release of 0.8.0.

**How it showed.** The link between a and b was cut, and b had fallen behind, so its agent sent AIRs to c. The clock of c's node then jumped by 2.8 s. Two AIRs got 4181 at b, which had no fault of its own.

**Cause.** A call carries its arrival by the node's clock, as the agent last knew that. After the jump, c took the AIRs for expired, and said busy, which is final.

**Fix.** A node declines an AIR that looks expired. The agent tries again if the AIR is young by its own clock. In an overload it is old there too, so nothing spills to another site.
Other requests still get busy, which their peers may repeat. So does an AIR at a replica that is cut off: without that condition, four of 400 seeds broke the rule that such a replica sends no AIR away.

**A wrong guess.** We first blamed the wait for changed keys after a pause. That declines already, as the trace of messages showed.

**Test.** `RandomRunTest.aSeedThatOnceFailedPasses`.
