# After an agent's long pause, an import blamed the address

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** An agent was paused for 125 s during an import, which then said only that the address does not answer as an admin API does. Rows had been stored.

**Cause.** The server's own 500, probably for its idle limit, has no JSON. The client added its doubt to an unreadable success of a load, but not to an unreadable error, nor for any other call.

**Fix.** Every unreadable answer to anything but a GET says that the change may have been made.

An independent tester of that fix put a gateway in front whose 504 had JSON of its own. Any object read as an error with no text, so the command printed only an exception's name.
Now `null`, and an error without `error`, are unreadable. Every 5xx but 503 gets the doubt too. A gateway's 503 with an `error` field still looked like an agent's.

So agents now repeat each refusal's status in the header `Hss-Refusal`, and the commands and the console hold every other failure to be in doubt, whatever its status. A gateway's 404 no longer reads as "no such subscriber".

Release 0.7.0's agents set no such header, and doubting all their refusals would have misled in each upgrade. They are known by their exact Content-Security-Policy, which later agents no longer send.

**Cost.** Behind a gateway that strips the header, every refusal is reported as in doubt.

**Test.** `AdminClientTest.aChangeThatGetsNoAnswerIsNotCalledAFailure` and `aGatewaysJsonLeavesAChangeInDoubt`, which now has the 503 that was expected to fail. `anAgentsOwnRefusalIsTakenAtItsWord` covers both releases.
