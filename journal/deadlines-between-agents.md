# Deadlines between agents

**Problem.** An agent that woke from a pause [sent on requests that their senders had long given up](bugs/paused-agent-relays-stale-requests.md). Agents share no clock, and their parcels cross a shard.

| Option | Why it lost or won (by reasoning: only the last was built) |
|---|---|
| The receiver drops what it reads just after a pause of its own | It needs no new message, but misses a pause of the shard, and a link that stalls. |
| One fixed lifetime, and the sender repeats what has expired | In a burst whose queue is longer than the lifetime, each repeat joins the tail and expires again. |
| The sender names a deadline in the receiver's clock, and waits for it before it fails over | Chosen. It holds wherever the delay was. |

An attempt gets 520 ms, two round trips, and 0.2 ms for each request that the thread already has at other agents. So a pause of 0.5 s and a burst of 20,000 still fail nothing.
One of the two is the measured round trip, if that is longer. A last resort gets the round trip of the slowest useful link in place of the two.

Each listing comes with a reading of its sender's clock. A late reading makes deadlines early, which is safe but refuses requests, so the best of the last eight counts. A deadline names the run of the agent whose clock it is in.

**What failed.** At first, a request that had waited out one silent way took the next, which was about to be given up too, and waited again. The test of a split saw it pass its second. A request that is sent again now takes only a way that is heard.

A deadline alone also left 0.6 s in which a ULA could overtake a CLR by another agent. So the ULA waits until that CLR has left, or its deadline has passed.
