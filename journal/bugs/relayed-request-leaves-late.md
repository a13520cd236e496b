# A relayed request left after its deadline

**How it showed.** One of 215,099 relayed requests reached its server 2.9 s after its copy had been answered. Its agent was being stopped and resumed.

**Cause.** The relay judges a deadline by the clock of its turn, and the bytes leave at the end of the turn. There a fresh clock was held only against the connection's limit of 8 s. So a shorter pause inside a turn let the request out.

**Fix.** The connection gets each relayed request's deadline, and cuts a late one out just before it writes. The request then ends as one with no answer. A reset, as for the 8 s, would have cost every other request on that connection.

**What stays.** A pause between that reading of the clock and the system call, and time in a queue behind a peer that does not read. No process can check and write in one step.

**Test.** `DiameterSocketsTest.aMessageWhoseDeadlinePassesDuringItsTurnIsLeftOut` stalls a turn on real sockets. The next test there is expected to fail: its message waits in the connection's own queue, which knows no deadlines.
That queue could drop it, unless TLS has sealed it. What the kernel holds, only a reset takes back.

**On a lab.** Plain pauses at a steady rate had not repeated it in 32 tries. So a client sent bursts of 1,500 requests through another site's agent, which was stopped for 3 s within 2 ms of the server's first one.

| | Pauses after which an original followed its copy | Such requests, of about 105,000 copies |
|---|---|---|
| 0.8.1 | 6 of 72 | 2,860 |
| With the fix | 1 of 72 | 280 |

The one that is left was not traced. It fits either case above: the server was slow, and the cores were crowded.

## A spare that could not take the request

A request left a silent target whenever another was connected, and so lost the slow answer and got 3002. The spare may lack the application, be in the Route-Record, be full, or have asked for less load. None of those counts as a spare now.
Agents tell each other what a target *lacks*, so that one of 0.8.1, which says nothing, is trusted as before. `RelayFailoverTest.norForOneThatLacksTheApplicationOrThatItHasCrossed` has the first two.
