# Holding refusals back

This follows [the return of every phone](comeback.md). The runs had 40 million subscribers, a site dead and 4 cores at each other site, on 16 of the 32 vCPUs of an Intel virtual machine whose others were busy. Nothing was stolen.

## The budget

An attach costs 7 to 10 µs at both sites together: less when no refusals are made beside it and its ULR owes no cancel. So 8 cores attach 0.8 to 1.1 million phones a second, and 40 million are 36 to 50 s of work here.

Phones begin within 10 s, and try again 10 s after each failure.

| Each refusal comes after | The fifth tries end after | Attaches a second that 40 million need, at least |
|---|---|---|
| No time | 50 s | 800,000 |
| 2.5 s, the most that an MME's 3 s allow | 62.5 s | 640,000 |
| A time-out at each of three sites' turns | 95 s | 420,000 |

The last row is no option. It needs 3004 or silence, for which some MMEs bar a phone for hours or drop the connection, and it triples the requests.

The old rules reached about 46 s of the 50. So this machine lay just at the edge, and the outcome was 50 s or 13 minutes:

| Before these changes | ULRs that owed a cancel | The last phone, s | Rested for 12 minutes | ULRs that failed |
|---|---|---|---|---|
| A new lab | 12% | 50.3 | 0 | 38,000 |
| The same lab again, with everybody registered | Most | 769.7 | 2.0 million | 1.7 million |

## Longer tries

| Option | Verdict |
|---|---|
| Let every AIR wait 2.5 s in its gate | That is 400 MB a thread, and 300 ns more for each refusal. And it gains only 6%, by arithmetic: the wave is still 10 s wide but now comes every 12.5 s, so its middle is served no more often. |
| Hold every refusal for 2.4 s from the start | The same gap. In `OverloadTest` it leaves phones away. |
| **Hold refusals for a time that grows by a quarter of a second each second** | Chosen. It stretches the first wave to 12.5 s, and the later ones then follow without a gap. |
| Serve held requests when idle | It needs the whole request. The gate's own backlog fills the gaps that are left. |

A refusal is written as before, in the cache and in runs, and then kept as the bytes in which it differs from the last. That is about 40 in place of 170.
Waiting requests now lie in the same kind of queue. In profiles of one core's overload, taking them out fell from 3.5% of the time to 1.3%, and putting them in rose from 1.1 to 2.1. The second profile's host stole 40%.
`Arrays.mismatch` finds the differences in 56 ns, where two loops over words took 66 to 81.

Seconds of work that one round attaches, in `experiments/comeback` with a pace that changed by up to 25% every 1.5 s. Each cell is the number of ten seeds in which nobody had to rest.

| Backlog of AIRs, in s of work | Refusals | 44 | 48 | 52 | 55 | 58 | 61 |
|---|---|---|---|---|---|---|---|
| 2 for 12 s, and then none, as before | At once | 10 | 7 | 1 | 0 | 0 | 0 |
| 2 | At once | 10 | 10 | 4 | 0 | 0 | 0 |
| 0.8 | Held | 10 | 10 | 8 | 10 | 9 | 6 |
| 1.2 | Held | 10 | 10 | 10 | 10 | 9 | 6 |
| 2 | Held | 10 | 10 | 10 | 10 | 9 | 6 |
| 0.8, and 2 after 30 s | Held | 10 | 10 | 7 | 6 | 5 | 1 |
| 0.8, and 2 while few are refused | Held | 10 | 10 | 8 | 7 | 6 | 0 |

We had guessed that a long backlog is needed only for the last tries. But every sudden change of its length refuses all or none for a while, and those phones return as a clump or a gap.
So it now shrinks slowly, from the calls of 1.2 s to those of 0.5, and stays there. An attach is two calls. With 0.6 from the start, `OverloadTest` left phones away at 52 s of work, and with the slope at none up to 59.

**The price.** In a lasting overload of every site, a heavy MME's served AIRs now wait about 1 s, where they waited 0.1 after the first 12 s. That backlog also drains after the overload, so service was normal after 1.7 and 1.9 s, and not 0.3 to 0.6.

**The hold is now 1.8 s at most, and grows by a fifth.** We had forgotten that the manual lets an MME wait only 2 s. Such MMEs timed out on every held refusal and asked the other sites, which more than doubled the load.
`OverloadTest` now holds one round to 56 s of work. Every other figure on this page is of 2.4 s.
The one full-size run with 1.8 s left 168,000 phones to rest. Its generator waited for cores and wrote 3 s late, and the sites attached only 460,000 to 600,000 a second for the first 20 s. It wants a quiet repeat.

## An attach that has vectors

Its ULR failed in three ways, all of which began with a burst. While the generator paused for its collector, the agents went on serving their backlog of AIRs, at twice the usual rate since no ULRs came. Then all those ULRs came at once.

| What happened | Change |
|---|---|
| 60,000 ULRs filled their gate's 32 MB, which began an overload after 0.6 s of work. | 64 MB, in which they are now also smaller |
| An overloaded gate kept two windows, and sent the rest to the other site, which was as full. | While every site is full, updates keep their places, as AIRs do. |
| AIRs kept a third of the calls, and all of them while the updates in flight were at their bound. | A host's AIRs give way to its own waiting updates. Giving way to everybody's would let one host's ULRs starve the others' AIRs. |

They were not timed apart.

## The generator

Holding refusals leaves it ten million open requests, and its collector copied each.

| | Young pauses, ms | Wrote late at p99, ms |
|---|---|---|
| Before, with refusals at once | 30 to 140 | 219 and 532 |
| Held refusals, and refused attaches' objects used again | 120 to 440 | 680 |
| All used again, by the same MME and with no store of a reference; a young generation a third as large | 11 to 56 | 134 |

The first try failed since each store into an old object makes the next pause scan it, and a pause that copied nothing still took 170 ms. Retries now also fetch their rows in batches.

The generator is still too late for a run to rank anything by its own rule: 134 and 222 ms, against 100. A phone's timer starts when its refusal is read, so that lengthens a round by about a second at most.

## The collapse

**The lead was wrong.** A takeover needs both followers, so with a site dead a pause cannot start one. We stopped one node at 16 times the peak:

| Pause | Quorums lost | Requests off the flat path | Failed | Late for |
|---|---|---|---|---|
| 0.14 s, twice | 0 | 0 | 0 | About 1 s |
| 0.25 s | 0 | 0 | 0 | About 2 s |
| 0.45 s, which passes the election's timer | 61 | 405,000 | 87,000 | 6 s |

That run began cold, with 16 times after one second. It caught up within 4 s, and no AIR failed. At 24 times, an earlier commit served 21 and did not collapse either.

**What survives** is buffers that grow, and pools that gave their pages up after each burst and made them anew: tickets, entries, the rings of live copies, and connections' answers.
The first three now keep an overload's worth. That matters beyond the young pauses, since a full old generation costs one of 180 to 190 ms, which came twice a minute in a lab that also owed millions of cancels.

| In a comeback | Promoted, MB a second | Collections in it, for each node | Their time, ms |
|---|---|---|---|
| Before | 5 to 30 | 15 to 20 | 170 to 314 |
| With the pages kept, and other changes to the path | 2 to 9, after the first 10 s | 8 to 10 | 78 to 134 |

A first overload still promotes about 150 MB in a pause, which takes 35 ms here. That memory is touched for the first time, so we guess that the slower host's small pages made it 130 ms. The rings' change was not measured by itself.

**A feedback that is left.** On a host that stole 41 to 48%, with 3 cores a site, a comeback offered 15 times the capacity. Stolen time and reading made turns of over 100 ms, and the window fell to 32 calls, though that shortened no turn.
In its worst second, 31,000 phones attached, against 260,000 later. No promise was broken. A floor for the window, at some milliseconds of the recent pace, might cure that. We switched floors of 32, 312 and 1,000 calls every 2 s within one overload, and they completed 15,400, 15,200 and 16,300 ULRs a half second. But that host stole only 16% and the window seldom fell, so this shows little.

## Three times the capacity

Two runs of `hss lab overload`, on one core a site, completed 88.3 and 88.4% of the attaches that the capacity allows. The goal is 90.

A node refuses 535,000 requests a second there, so the 12% are 225 ns each: by a profile about 95 in the kernel, and 130 of ours, of which holding a refusal back is half. A third of them are SRRs that come three times.
The compiler also took 2 to 3% of the core in those 15 s. Serving fewer SRRs would meet the goal at the cost of texts, so we did not.
