# A stop in an overload left requests unanswered

**Found by** a developer, which was a model, who stopped a node that ran on an eighth of a core.

**How it showed.** The node closed its connections with 4,170 requests unanswered, so their MMEs waited for their own timers.

**Cause.** A connection ends 3 s after its DPR. But a request may wait 2.5 s at its gate, and its call may then take 1.6 s. That run kept no log, so this is the cause that the test shows, and perhaps not its only one.

**Fix.** A second after a DPR, whoever sent it, the connection's waiting and new requests are refused. What has begun by then ends in time.

**Cost.** A request that would have begun in those two seconds gets 3004, and goes to another agent.

**Test.** `SlowShardTest.aStopAnswersEveryRequestThatWaits`.
