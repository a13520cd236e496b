# A sick host is treated as a dead one

## Problem

Beside a dead site, a host whose disk hung failed 48% of attaches for as long as it lived, beside a healthy sibling. Flushes of 1.2 s failed 45%, and a host that stood still for 4 s in every 5 failed 31%.
Only silence gave a node up. The [judge of slow nodes](probation.md) looks at threads alone, and ends in a hand-over, which needs the old disk to record that it has dropped its copy.

## How the node gets out of the way

| Option | Verdict |
|---|---|
| It ends its process, as CockroachDB does | Nothing then shows the cause, it costs a start to find out whether the disk is well, and a node that has ended cannot come back when its sibling dies. |
| A hand-over that skips the old disk's drop | That is a third way to move a replica, with a new argument for safety. |
| Its siblings vote it out, and all shards shun it | Two siblings with a bad link between them each see the other stand still, and the site would lose both. |
| **It withdraws: both ends treat each link as closed** | Chosen. To all that keeps the promises this is a cut, which the simulator has always played. |

The link itself stays open for two messages: the sick shard asks, and each sibling says how far the rebuild is. Its links to agents stay too, so `hss status` names it.
Its own word replaces the wait and the vote of [a lost node](self-healing.md). With three sites a rebuild needs the site to be suspended, so the word replaces that minute too. It names the generation, or a later stand-in's restart would be suspended at once.

A replica usually assumes that changes of keys wait for it for some seconds. One that has withdrawn gives that up: it clears the time in its witness, and waits for its links as after a long absence.

## Who judges

The node itself, since only it can tell its stalls from a bad link. But one that runs for 30 ms in every 330 sees none of its links as good, so it cannot tell whether a rebuild is possible. The siblings say that.

| Guard | Against |
|---|---|
| Lost time adds up, and working time takes as much off. 4 s make it sick. | Hiccups, and a node that is merely slow |
| A pause counts for 3.5 s at most | One migration of a virtual machine |
| Half of the site's nodes have been untroubled for 3 s, with a flush to show it, in an answer under 1.5 s old | A slow moment of shared storage, which ends at different times on different hosts. Two nodes that each count on the other. |
| In the first 10 s, and beside copying that came first, only waits of over 2 s count | A crowded start, and the load of a rebuild. Copying that began later is no excuse, since a sick node causes some. |
| It returns after 1.5 s without a hopeful answer, or after 6 s without a successor | A sibling that dies, a split, and a forecast that was wrong |

We first meant it to stay away until it was well. But a silent node at one live site stops every rebuild at the other, and a site can be dead for weeks. So it returns, drained, as soon as its partitions serve elsewhere.
Sick nodes at both live sites can still withdraw together. Both then return, and retry after a random time that doubles.

The limit of 0.3 s for a flush is the one at which a disk counts as stalled. Flushes of 0.4 s made 46% of attaches late and failed 1.4%. Without standbys, replacing such a node fails more than that while the rebuild lasts, and nothing afterwards.

## In the lab

Real processes, with two nodes of one shard a site, 32 partitions, 50,000 subscribers and `hss load` at 2% of the peak, which checks every answer. A preloaded library delayed each of a node's two syncs a flush, and SIGSTOP made the stalls.
The time runs from the fault until `GET /v1/status`, polled four times a second, showed the sibling serving every partition. Each figure is one run. The JVMs had no optimising compiler, and the six cores were 99% busy with other work too, so lateness meant nothing.

| Fault | Third site | Standbys | Replaced after | Failed attaches |
|---|---|---|---|---|
| The disk hangs | Dead | Yes | 5.6 s | 295 |
| The disk hangs | Serves | Yes | 5.7 s | None |
| Each sync takes 0.4 s | Dead | No | 7.0 s | 251 |
| It stands still for 4 s in every 5 | Dead | Yes | 3.7 s, as a silent node | 315 |
| The same | Dead | No | 11.9 s | 2,156 |
| The same | Serves | Yes | 12.4 s | 19 |

No AIR failed, and none of 4 million checks found a violation. A cured disk's node stopped counting as sick after 33 to 34 s. When all of a site's disks hung for 7 s, nobody withdrew, in any of the three runs.
A hung disk beside a dead site without standbys, at 1% of the peak, failed 154 attaches, and none from 7 s on. Nothing was run at the peak, or with large partitions.

## What it misses

A node that stands still for 4 s in every 5 has only paused once until its second stall, and can act only when that ends. Its sibling serves after about 12 s, and longer stalls take longer, up to the 12 s of silence that give any node up.
With standbys and a dead site, the first stall is enough. Having the sibling act in the second stall would need the other sites to drop their veto, and we left it.
