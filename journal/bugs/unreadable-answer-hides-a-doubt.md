# After an agent's long pause, an import blamed the address

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** An agent was paused for 125 s during an import, which then said only that the address does not answer as an admin API does. Rows had been stored.

**Cause.** The server's own 500, probably for its idle limit, has no JSON. The client added its doubt to an unreadable success of a load, but not to an unreadable error, nor for any other call.

**Fix.** Every unreadable answer to anything but a GET says that the change may have been made.

An independent tester of that fix put a gateway in front whose 504 had JSON of its own. Any object read as an error with no text, so the command printed only an exception's name.
Now `null`, and an error without `error`, are unreadable. Every 5xx but 503 gets the doubt too. A gateway's 503 with an `error` field cannot be told from an agent's, and is shown as it is.

**Cost.** None.

**Test.** `AdminClientTest.aChangeThatGetsNoAnswerIsNotCalledAFailure`. Its case with a status failed without the fix, as did all six of `aGatewaysJsonLeavesAChangeInDoubt`. `soDoesA503ThatLooksLikeAnAgents` is expected to fail. No fix for it was reached.
