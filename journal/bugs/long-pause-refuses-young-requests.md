# After a long pause, an agent refuses even its youngest requests

**Open.** No fix was tried. The manual had promised otherwise, and was corrected.

**Found by** an independent tester who recorded clients' requests under faults, on real processes.

**How it showed.** An agent was paused for 3.5 s. All 30 AIRs that were sent in its last 0.3 s got 3004. After a pause of 1.5 s all succeeded.

**Cause.** `ArrivalClock` dates all that a socket holds by the last poll, which was before the pause. So each request may be older than its sender's patience.

**Why it stays.** A TCP socket tells only when its newest bytes came. Serving all would spend vectors on requests that their MMEs have given up, just when the agent has a backlog.

**Test.** `DiameterSocketsTest.whatWasSentAsALongStallEndedIsNotTakenForTooOldToServe` shows the wrong date on a real socket, and is expected to fail.
The simulator cannot show the refusal, since it gives each message its true time of arrival.
