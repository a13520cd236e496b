# Packets for each process

## Problem

[Trunks](trunks.md) left two costs that grow with a node's threads. Each thread paced its own writes, so eight could write 26,000 times a second within their site. And each sent its heartbeats at a moment of its own, so those on one trunk shared no packet.

## Options

| Option | Verdict |
|---|---|
| One pulse for each pair of processes, with each shard's progress in it | No. Heartbeats also carry each link's clock sample, echo and age, and those prove something only because they lie in that link's order. A second kind of liveness would have to be proved again. |
| Let heartbeats wait 10 ms for each other, at their old moments | No. By arithmetic, eight threads still make three packets, and two gain almost nothing. Clock samples would be 10 ms worse. |
| **Count every timer from one grid, and gather for 2 ms** | Chosen. No message changes, so it needs no feature level, and a hung shard still falls silent by itself. |
| **One budget of writes for the process** | Chosen. It is one shared word, the time until which writes are paid. Threads take turns by that alone. |

A trunk between two nodes now serves eight threads in place of four. The beat's writes are not paid from the budget, since they come for all trunks at once, and would hold calls up for 4 ms.

## Figures

Four nodes of 2 shards on 8 cores a site, 12 million subscribers, 1,000 MMEs, and three alternating runs. The three changes were timed together.

| | Before (`621d3ede`) | After |
|---|---|---|
| A node's segments a second: idle, with three sites | 3,078 | 1,328 |
| Under load, with a site dead | 4,421 | 4,095 |
| On time at 4 times the peak, % | 89.0, 97.0, 98.2 | 96.8, 97.5, 98.0 |
| AIR p50, ms | 6.3, 5.3, 4.6 | 5.5, 4.8, 5.4 |

The generator wrote 6 to 14 ms late at p99, so the waits show no more than that nothing large was lost. `experiments/packets/count.py` counts the segments.

On [eight machines](two-hundred-million.md) at 10 times the peak, a node of 4 shards sent 25,000 to 33,000 packets a second, far above its budget of 8,000 writes. Some MMEs had moved across the network in that run, and we did not count their packets apart.

**Sixteen nodes a site were not measured.** A lab of 48 processes on 14 crowded cores did not form in seven minutes. Its TLS handshakes timed out, and the redials kept the cores full.

## What the grid uncovered

`SlowLinkTest` failed at 650 ms each way. An agent gave a link up when an echo was over 1.38 s old, and took it back at the next that was not. We read the failure as a link that flapped at that limit, and sent a call to and fro until its deadline.
The limit now has a band of one round trip, and the test passes unchanged.

## Uneven threads

Connections are dealt to a node's threads in turn, before their traffic is known. In three runs of the benchmark's 200 MMEs, the busiest of four threads had 110 to 116% of the mean bytes, at each of two sites. Near capacity its turns were twice as long as the others', and its requests were the tail.

| Option | Verdict |
|---|---|
| Deal by the peer's past traffic | An MME's standby connection has none until the failover. |
| Send a DPR, and deal the new connection to the coolest thread | A real MME then uses another site for 30 s. |
| Hold a connection's requests until it is idle, and move its socket and its `Echo` | Not built. To the nodes it is an orderly reconnection. But a Reset or a question for Sh that comes in the gap would miss the MME, so it needs a place in the simulator first. We estimate 6 to 14% more capacity. |

We later [shared the shards' turns instead](uneven-threads.md), which showed no gain.
