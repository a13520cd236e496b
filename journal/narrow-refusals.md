# Narrow refusals

## Problem

[Cancels by evidence](cancels-by-evidence.md) left failed ULRs that nobody had traced. With no fault, the audit saw 4 of 8,318 and 5 of 18,021 first transmissions fail.
Planned resizes refused 5 to 28 returning phones. The storm failed 56 requests at the kill and 91 after it, and real machines failed 27,488 AIRs after a silent death.

Every cause came back from the log as the same `BUSY`. So we first gave each its own refusal and counter, and gave the lab a silent death.

## What failed, and why

| Seen | Cause | Now |
|---|---|---|
| No fault: a return gets 3004 after 0.5 to 0.6 s | Its wait for the CLA counted as a delay, so the ULR that it had followed counted as newer. | It keeps the place in the log at which it was first blocked. |
| No fault: a contended phone gets 3004 | It waited, and others did overtake it. | It succeeds and is cancelled. |
| The same after only 0.1 to 0.2 s | The owner placed its arrival up to 0.15 s early: marks 60 ms apart, a clock read one crossing late, and its own lag in applying. Four ULRs fit in that. | The proposer places it, to a tick. |
| A stop or a move | Evidence that was gathered or on its way went with the replica or the agent. | Both wait for it, up to 2 and 3 s. |
| A move, even then: 51 copies lost in one grow and shrink | The new replica claimed notices before its first current read, when it may neither send nor disown a copy. | It claims none until then. No story shows this one: in the simulator that read always wins the race. |
| A kill at three times the peak, 3 million subscribers: 206 ULRs | Retransmissions, refused for a registration in the last 70 s | See below |
| The 12 s after it: 44 ULRs | Returns past a copy that was lost with the site | See below |
| A silent death: 15,505 AIRs and 10,498 SRRs | The HSS refused none. The load gave a request up when both its other connections had 1 MiB queued, which its own failover causes. | The load queues them. |

## A ULR that is overtaken while it waits

| Option | Verdict |
|---|---|
| Refuse it, as before | Its MME sends it again as new, and so takes the phone from the newer MME. |
| Let it take effect whenever the newer one came within 0.5 s | That weakens the rule against stragglers, for any delay. |
| **Answer it as if it had come just before the newer one** | Chosen. The two overlap, since the newer one is behind its first entry in the log. It changes no registration, so it need not even wait. |

It went wrong in four ways, and the simulator found each. The last two had passed a sweep of 300 seeds, and reached the main branch.

1. Any ULR counted as newer. A retransmission that took effect meanwhile was a second older. Only a fresh first transmission counts now.
2. The ULR must leave no trace in the place that it claims. Before one that keeps its MME's registration for SMS, it would have ended that.
3. Its id was not remembered. The agent had also sent it to a paused node, and that copy took effect after the ULA.
4. A late copy of an answered ULR, whose id the row had forgotten, counted as newer.

A straggler that never waited has no entry to prove the overlap, and still gets 3004.

## The 70 s

A retransmission is safe if nothing has been registered since its original was sent. An original that never arrived leaves nothing to date it.

| Option | Verdict |
|---|---|
| Date it by when the MME's connection to the dead site was last prompt | The original may have been lost on any other path, such as a relay. A fault would then open the door to all old copies. |
| Date it by its End-to-End id, wherever samples show a rising counter | Built, and on for half an hour. Two processes under one Origin-Host that start in the same second have counters within 2^20. If one is idle, the samples show a perfect counter, and its old copy looks new. |
| **The same, for peers that the operator vouches for** | Chosen: `oneIdCounter`, off by default. Samples ride on the heartbeats, and nothing is added to the log. |

## The 12 s

A copy is in doubt from the entry that gives it to a site until its evidence is in the log. At a death that is 60 ms of crossings, up to 50 of gathering, and the time to notice.

| Option | Verdict |
|---|---|
| **Give a site no copies once it has been silent for 90 ms, and not 200** | Built. By arithmetic it takes a third off a silent death's copies. A false alarm costs only another route. |
| End the copies when the site's links close | A CLR on the wire outlasts its sender. That was 0.6.0's wrong belief. |
| Ask the MME by an IDR whether it still has the phone | It also drops phones by itself, and a returning one has a context again. |
| Accept the ULR, and repair later | No message undoes a CLR. |
| Gather evidence for less time | It would save a third, and cost the usual ULR more entries. |
| An agent that outlives its node sends its last answers to another replica | Sound, but it helps only where they are apart, and not with the copies that never reached it. Not built. |

So some phones are still refused. They are counted as `notice_in_flight`.

Such a phone tries again 10 s after its refusal. With a wait of 1 s in each try, the second ended at 12.0 s, just before the copy was known to be quiet. In the simulator, a phone that returned within 0.1 s of a lost cancel was refused twice, and one that returned after 0.5 s once.
The wait is now 1.24 s, which leaves the ULR four round trips to commit within its call. We had planned to hold only a ULR whose copy ends soon, but a replica does not know when a copy was authorised, only its index. One constant does the same, and delays the first refusal by 0.24 s.

## Measured

[Another entry](earlier-releases.md#a-sites-death) has a site's death beside 0.6.0. Two kills at three times the peak show what dating does, though their builds and labs differ: without it 159 ordinary
ULRs from the dead site failed, and with it none.

`experiments/cancel-order/measure.py` ran twice over TCP and in part over TLS, on 16 cores with a load average of about 100. No case had a reset or a wrong belief.

| Case | Result |
|---|---|
| Races and returns, 6,300 ULRs over TCP | None failed. The p99 was 98 to 154 ms, but **322** for a return through another site. |
| The same over TLS | **10 got 3002**, all in the first case on a cold lab. The p99 was 84 to 230 ms, and a return after 250 ms took at most 88. |
| An MME reads nothing, or loses everything, for 2 or 5 s | 81 to 368 of 1,200 ULRs refused |
| Packets held for 5 s; with the agent frozen too | 104 to 108; 24 to 28 refused, over TCP and TLS alike |
| 400 ms away, 1% loss, 5,000 cancels owed | All came in 5.4 and 7.0 s. None of 2,000 attaches failed. |
| DWAs take 0.6 s | None failed. The busy MME got 5 DWRs beside 1,000 CLRs. |
| A site is dead | None failed; p50 70 ms |

The audit is not clean on starved cores. One run at a load of 135, which stalled its own client for up to 2.4 s, had 6 of 12,259 first transmissions fail with no fault, and 239 in planned work.
Most were 3002s, and the counters that we read showed held-up requests and stragglers. Both take a stall of over half a second, after which a request's age is unknown. No promise of order or belief was broken.
It was not run on quiet cores. A PUR that closely follows its own ULA through a lagging site still gets 3004.

Scratch counters in both releases gave the cost of a ULR, at 5,000 a second with 32 partitions and separate agents. Heartbeats and cancels are included.

| For each ULR | 0.6.0 | Now |
|---|---|---|
| Log entries | 1.21 | 1.20 |
| Messages between agents and shards | 3.3 | 3.2 |
| Messages between shards, by the second | 3.5 to 4.9 | 3.8 to 4.5 |

## Size

The design was to delete more than it added. It added 2,044 lines of product code and deleted 1,096, and the work here adds about 500 more. We looked for code that it had made
needless, and found none unused. The agent's watch on delivery and the kernel's limit look like one rule twice, but each has a planted bug that only it prevents.
