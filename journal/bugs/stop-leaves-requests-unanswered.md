# A stop in an overload left requests unanswered

**Found by** a developer, which was a model, who stopped a node that ran on an eighth of a core.

**How it showed.** The node closed its connections with 4,170 requests unanswered, so their MMEs waited for their own timers.

**Cause.** A connection ends 3 s after its DPR, and two things can take longer. A request may wait 2.5 s at its gate, and its call may then take 1.6 s. And a thread that is short of time reads its heaviest connections by a trickle, so requests and the DPA lie unread in their sockets.
We first mended only the former. On real processes, the latter was the one that showed.

**Fix.** A second after a DPR, whoever sent it, the connection is read in full, and its waiting and new requests are refused. What has begun by then ends in time.

**Cost.** A request that would have begun in those two seconds gets 3004, and goes to another agent. Such a turn may be long.

**Measured.** Eight MMEs flooded a node that was frozen for seven eighths of the time, and it was then stopped. In three runs each, 0.9.0 left 169,094, 0 and 54,992 requests unanswered, and the fix none.
A node that ran for a thirtieth of the time, on a crowded machine, still could not read its sockets in time, and reset them.

**Tests.** `ReadSharesTest.aConnectionThatIsEndingIsEmptiedHoweverSlowTheThread` and `SlowShardTest.aStopAnswersEveryRequestThatWaits`.
