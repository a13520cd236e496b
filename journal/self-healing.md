# A site that rebuilds a lost node

## Problem

With one site dead, every change needs both others. A host that was lost then failed its share of all attaches until an operator replaced it.
The rebuild itself existed: an empty disk copies from the other sites. What was missing was somebody to decide on it, and three ways in which that decision can do harm.

## Where the placement is kept

| Option | Verdict |
|---|---|
| An entry in the partition's log | It cannot be committed just when it is needed, since one replica of three is left. |
| An entry in one log for the whole cluster | That log has a replica on some node too, and that node may be the lost one. |
| A consensus group of each site's nodes | A second protocol, with its own files, and none for a site of two. |
| **The generation** | Chosen. All three disks already store it, and it already decides which process has a replica. |

The cluster file gives each partition a *home*. A replica stays where it is until its home runs and asks for it. A generation that is taken elsewhere has its top 8 random bits set, which makes it a *stand-in's*.
So a stand-in that reboots knows what it is, and a home that meets such a generation drops its replica. Without the mark it stopped, as for a second process in its place, if the stand-in had lost its disk meanwhile.

Two shards can disagree on who should have a partition. That is the same as two hosts with different cluster files, which moves had to bear already.

## Who gives a node up

Each shard tells the others which nodes it misses. Half of the site's nodes must miss one, and no shard in reach, at any site, may hear it.
Only silence counts, so an overloaded node stays. A shard counts no time in which it hears no other site, or a site whose switch came back would evict its slowest node.

| Case | Wait | Why |
|---|---|---|
| Both other sites serve | 300 s | Nothing fails meanwhile, and a server reboots in that time. |
| Beside a suspended site | 12 s | ULRs fail. A process that crashed is usually back by then. |
| The same, after an orderly stop | 60 s | Somebody is restarting it. |

We have no field data for any of the three.

## The node may be alive

This section describes our first answer, which has been removed, since its price was a breach of promise 4. [Each holder now keeps to its own half of the INDs](halves-of-the-inds.md#what-was-built), and both issue.

A successor starts above the ceiling, so no SQN repeats, whatever the clocks do. But both lanes can come to use one IND, and cards then refuse the old node's vectors.
`experiments/former-holder/model.py` tries every history in which a node hears no other site, and counts those that go wrong.

| Nodes | Histories | No guard: stale vectors | The successor keeps the other half: stale, spoiled | The old node stops: stale, stopped in vain |
|---|---|---|---|---|
| 2 | 24 | 2 | 2, 1 | 0, 12 |
| 3 | 72 | 2 | 2, 1 | 0, 44 |
| 4 | 216 | 14 | 14, 7 | 0, 156 |

Keeping the other half fails as soon as the old node restarts, since that changes its half too. It also takes from the successor what makes its own crash harmless.
[A ring in the witness](halves-of-the-inds.md) would mend both, but not a second rebuild, nor the successor's reboot.

So the old node stops. A replica has a *tenure* of three quarters of the soonest rebuild: 45 s, or 9 s if its log has a suspension. Being current renews it, and so do answers from most of the site's nodes.
Once it has lapsed, or after a start, only being current or the answers of *all* nodes bring it back. We first thought that a majority would do there too. It does not, since the successor may be the one that is silent.

**The price** is the last column, though the model counts a site with every sibling down like one with none. Each such history needs a split *and* a silent node at the lone site.
At a site of two that is enough: the other node stops after 45 s. A larger site needs half of its nodes silent, or a restart as well. `rebuildAfterSeconds: 0` takes the other side of that trade.

The check lies behind the lease on keys, so the usual AIR does not reach it.

**What is left.** Each costs resynchronisations, and repeats no SQN.

- A node that is back for just the round trip in which its successor asks, and is then cut off again, issues for one more tenure.
- A node whose own file has fewer siblings than the others' counts the wrong majority. That is the [known bug](bugs/former-holder-gives-stale-vectors.md), now only where nodes were added in its absence.
- A virtual machine whose clock stands still while it is frozen.

## Both live sites may rebuild at once

Site c is dead. A cut leaves a1 with b2, and a2 with b1. Then a2 rebuilds a1's partition from b1, and b2 rebuilds b1's from a1. Each pair is a majority, and SQNs repeat.
Our first design allowed that. Majorities in each site do not prevent it: take {a2, a3, b1} and {a1, b2, b3}. A majority of both sites together does, but its voters forget at a restart.

So a rebuild from one site needs *every* shard of that site to answer after it has seen the new replica announced, and none may be beginning one itself. Of two that try, at least one sees the other, and the replica on disk is the memory.
No clock is involved. The price: while a node of b is silent, a rebuilds nothing beside a dead c. An alarm says to replace or remove that node. We tried [a vote](rebuild-by-majority.md) for larger sites, and undid it.

One assumption remains. A node that was given up still has its old replica until it reaches its successor or another site. An old disk image that is booted at the other site meanwhile could recover from it.

## SEQs

A rebuild must pass the ceiling, which costs 17 epochs like a reboot. A move did too, though the old replica had waited until the log knew its epoch. Its release now says so, and the move costs one.
That holds only if the successor replaces the very generation that was released. 16,384 moves use an idle card's range, where 960 did. In the simulator, an idle card accepted its first vector after 10,000 moves, and after as many hand-overs.

A node that comes and goes could still spend 18 epochs every half minute. So it gets its share back after a probation of 6 s, which doubles at each relapse, up to 14 hours.

## Handing over beside a dead site

A move drops a copy and fetches it from both other sites. With one site dead that would leave one copy, and stop the partition for the whole transfer.

| Option | The partition commits nothing for | Verdict |
|---|---|---|
| A learner that the owner fills, and that then recovers | Five round trips, on paper | It needs a third feed in Raft, and the wide-area link. |
| **Send the sibling a checkpoint, and then each record of the write-ahead log** | Three flushes and two round trips | Chosen. Raft sees a restart, and the table of INDs comes along in chunks. |

The copy is marked dormant on disk, and wakes when the old node has flushed its drop. If the two lose each other before that, it is discarded once the old replica serves again, and recovers like an old disk if that one has gone.
Its generation keeps its count. A higher count could have beaten a successor that had begun while the sibling was paused, and it would then have been trusted with a short log.

`hss node drain` uses the same two ways. A drain lives in the node's memory, so the restart that follows ends it, and nobody has to undo it.

## What the simulator found

- A node that returned in the middle of its rebuild sent its bequest, whose log ended in entries that nobody else had. The successor then voted for no one. Only a departing replica leaves one now.
- A replica that knew itself to be suspended never heard of its successor, since it sends nothing. Its sibling now tells it.
- A site whose nodes had all restarted gave up one that was merely late. That fenced a good disk, and then waited for a waiver, since nothing vouched for the source. It now rebuilds only what a running node remembers.
- A stand-in was granted its generation, restarted, and gave way to the node that had returned. The other site had rebooted, so it only asked, and waited for that generation for ever. Such an ask now supersedes the node, which sets its files aside.
- After a power cut in the last instant of a hand-over, the home began an empty replica 4 ms before the dormant copy would have woken. The copy then slept on, and the empty one waited for a waiver. It now wakes beside an empty replica too.
- The tenure was first checked ahead of the lease. A node that restarted beside a dead sibling then sent its first AIRs away, where it used to hold them for a round trip.

## In the lab

One run each, with site c dead and suspended. All nodes, the WAN and the load shared 4 cores of a busy machine, so the rates are 2% and 10% of the peak.

| Case | Requests a second | Result |
|---|---|---|
| One of four nodes freezes, with 1 million subscribers | 1,900 | The rebuild began after 12.2 s. Requests failed for 16 s: 1,519 ULRs, 572 SRRs and no AIR. |
| It wakes, takes its share back, and three nodes are drained | 1,900 | None of 287,000 failed. |
| Four nodes are drained and restarted in turn, in 139 s | 1,900 | None of 334,000 failed. The longest ULR took 0.54 s. |
| One of two nodes freezes, with 10 million, two shards each | 9,500 | The rebuild began after 12.2 s. Requests failed for 28 s: 19,482 ULRs, 8,007 SRRs and no AIR. |

The goal is 30 s for 10 million, with four nodes and at the peak. That was not run. The copy comes from one node at up to 100 MB/s for each of its shards, so more shards should shorten it, and more siblings should not.

## What it does not mend

After a reboot, a rebuilt partition [lacks a table of INDs](bugs/rebuild-loses-the-table-of-inds.md) until the old node returns, and [a merged one](bugs/merged-table-meets-an-empty-disk.md) does not outlast an empty disk and a reboot.
Both need a second copy of the table, which a [standby](standbys.md) has.
