# After an agent's long pause, an import blamed the address

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** An agent was paused for 125 s during an import, which then said only that the address does not answer as an admin API does. Rows had been stored.

**Cause.** The server's own 500, probably for its idle limit, has no JSON. The client added its doubt to an unreadable success of a load, but not to an unreadable error, nor for any other call.

**Fix.** Every unreadable answer to anything but a GET says that the change may have been made.

**Cost.** None.

**Test.** `AdminClientTest.aChangeThatGetsNoAnswerIsNotCalledAFailure`. Its case with a status failed without the fix.
