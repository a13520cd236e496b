# An answer that came within a load's first chunk could be lost

**Found by** a model, when `AdminClientTest.anAnswerThatAResetFollowsIsNotLost` failed once on a busy machine.

**How it showed.** A mock agent answered 503 and closed. The client said "Broken pipe", and that the change may have been made, in place of the agent's reason.

**Cause.** The library asks for the body while it is still reading the `100 Continue`. If the first chunk was ready by then, it was written there.
[`LastRead`](loads-ignore-the-proxy.md) took a failure of that write for a failed read, and did not read again.

**Fix.** The first call for the body writes nothing.

| Answers lost, with a mock that answers within 60 kB | Before | After |
|---|---|---|
| As built | 47 of 3,683 | 0 of 4,357 |
| With a pause of 3 ms put into the gap | 194 of 1,472 | 0 of 1,868 |

**Cost.** One more turn of the connection's loop for each load.

**Test.** That test now has 600 more loads that are answered so early. The race needs a busy machine: in its one run without the fix, the longer test passed. The table is from four such loops that shared three cores.
