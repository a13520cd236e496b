# Links that lose packets

## Problem

Loss had been tried only at a quarter of the peak, with 60,000-byte packets and BBR. The storm sends 11.5 MB/s each way between two sites, nearly all on the four links between like shards.
That is 2,000 full packets a second on each. One CUBIC connection keeps about 1.2 / √p packets in flight, so at 60 ms it carries 640 a second at 0.1% loss, and 200 at 1%.

The arithmetic held. With a 1,500-byte MTU and 0.1% loss, the old links (`81b01c0`) collapsed: a load of 20 s had not ended two minutes later.

## Options

| Option | Verdict |
|---|---|
| Ask the socket for BBR | Not tried. An unprivileged process may pick only what the administrator allows, which by default is Reno and the system's own choice. |
| Our own protocol over UDP | Not tried. It needs its own congestion control and encryption, for the same bandwidth. |
| A connection for each group of partitions | Not tried. A loss would hold up fewer requests, but a group's connection is still one window, and a link is one order for its cores. |
| Several connections, used in turn | Not tried. TCP widens a window only while it is full. Windows that all have slack shrink at each loss until all are full, and then everything queues. |
| **Several connections, each filled to its window before the next** | Built. |

`TCP_INFO` gives the window and what is in flight, for a microsecond. Pieces are cut to fit, since one byte too many would wait for the next acknowledgement, which after a burst is most of a round trip away.
A clean path uses the first connection. More are dialled as the spare ones are touched, up to 32.

## What each step gave

The storm's rates on one 8-core machine at each of two sites, the third dead, for 20 s. Cells are the attaches' p50 / p99 in ms, and the failed attaches. Each is one run, and the rows had different machines.

| | No loss | 0.1% | 1% | 1%, and 20 ms of jitter |
|---|---|---|---|---|
| One connection (threads not pinned) | 92 / 184; 0 | Collapse | | |
| Several | 71 / 91; 0 | 73 / 170; 0 | 183 / 2,114; 5,879 | |
| And overdue pieces sent again, on noisier hosts | 74 / 132; 0 | 81 / 199; 0 | 174 / 293; 0 | 217 / 324; 0 |

We had guessed that enough windows would also do for 1%. They gave the bandwidth, but one stream waits for the slowest of its connections. In 10 s the kernel counted 919 quick recoveries, and also 60 tail
probes, 11 lost retransmissions and 3 time-outs. The last kinds take 120 ms to over half a second. After 200 ms a link is avoided, and with the third site dead there is no other way.

So the receiver now names a piece that later ones have passed, and the sender writes a copy on another connection. It keeps its last 2 MiB for that and needs no acknowledgements: what it no longer has, TCP still delivers.
The copies added no measurable bytes. The wait before asking began as three quarters of a round trip. It is now a third, which brings the copy just behind TCP's quick repair, because p99 at 0.1% had no margin.

[Another entry](earlier-releases.md#lossy-links) has the final figures, of `a22d261`, by when a ULR also took fewer bytes. So the shorter wait's own gain is not known. With 20 ms of jitter it makes needless copies, about 6% of the bytes.
Beside those runs the old links were tried at 0.01%, and failed 55% of the attaches. The one cluster that failed requests at 1% had a generator 178 ms late, on a machine that lost two cores to its host; 39 elections were won there.

## The price

- Thirty-two connections take the share of 32 from a congested path. The log's own windows and the pace of a transfer bound what is offered.
- A loss holds up everything behind it on the trunk for a round trip. At 1% that is nearly always, on both crossings.
- A trunk that has widened stays wide until it closes.
