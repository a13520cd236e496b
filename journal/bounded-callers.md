# Callers and logs that could stop an agent

## Problem

On a lab of 0.6.0 with one agent thread and a limit of 20,000 descriptors, each of these kept a new MME out:

| Fault | 0.6.0 | Now |
|---|---|---|
| 2,100 connections with half a CER | The MME's connection is reset | CEA 2001, after 1.2 s on a loaded host |
| 22,000 idle admin connections | The CER and `/v1/status` time out | CEA 2001 in 9 ms, and status 200 |
| The log's pipe is full | The CER times out, `/readyz` says 200, and SIGTERM does nothing for 15 s | CEA 2001 in 3 ms, and exit 0 after 1.8 s |

My first try at the third showed no fault in 0.6.0. A writer was blocked on the pipe, but short lines still fitted into its last page.

## Callers

| Option | Verdict |
|---|---|
| A shorter timeout | Only raises the rate that it takes. |
| A limit that refuses the newest | Saves the descriptors, but locks out the MME or the operator. It is what `maxConnections` did. |
| A limit for each address | MMEs behind one proxy, and every lab, share an address. |
| **A separate pool for those who have not shown who they are, where the oldest makes way** | Chosen. An honest caller needs its place for one round trip, so it loses only to 1,024 newer ones in that time. |

A token's holder can leak connections too, so Jetty's `ConnectionLimit` caps all of them at 2,048.

A peer beyond `maxConnections` is now found at its CER, where we could answer 3004. We close without a CEA. In freeDiameter's
source, a CEA with 3004 starts a wait of 300 s, and most other errors end its attempts.

## The log

| Option | Verdict |
|---|---|
| Logback's `AsyncAppender` with `neverBlock` | It drops lines silently, and the reason for a halt would still be in its queue. |
| Stop the process when the log hangs | Trades service for a log. |
| **A queue of our own. Errors wait for it, for a second at most, and not again while it hangs** | Chosen. Event loops log an error only before they halt. |

A thread can freeze for other reasons, so `/readyz` also asks each Diameter thread to run a task.
