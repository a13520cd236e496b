# One window, and cheap refusals

This replaces the places, trials and holds of [gates.md](gates.md). The queue of bytes and its patience stay. [Slow nodes](slow-nodes.md) takes up what is left open here.
Unless stated, figures are single runs on a shared AMD EPYC machine with a load of about 35, whose speed varied by a third within minutes. They rank only large effects.

## Problem

0.7.0 collapsed in three ways. A *flood* is 200 MMEs that send prepared AIRs, with site c dead and one core at each other site.

| On 0.7.0 | Served |
|---|---|
| A flood of 1.2 million a second | 114,000 and 151,000 vectors a second, though 400,000 had just been served. Owners lost their quorum 38 and 48 times, and a fifth of the light MMEs' attaches failed. |
| Three nodes on one core, offered 30,000 attaches a second | 185 a second |
| `hss lab overload`, one core, 3 times with repeats | 0.7% of the attaches, and still none on time 10 s later |

The profile showed two causes. Each connection could bring 128 KiB a turn with no total, so turns outlasted the timers of the links. And the first overload threw
the compiled code away: the compiler took 22% of the core in the flood, and 65% at the slow nodes. Once that was over, 0.7.0 served 583,000 vectors a second of 3.1 million, though it still lost quorums.

## The roofline of a refusal

A request of the usual mix costs 8 to 10 µs on one core, so a fiftieth is 160 to 200 ns. A refusal must receive about 250 bytes and send 150.

| Part, ns | First try: decode a few AVPs | Step over the AVPs | The same, under `hss load` |
|---|---|---|---|
| Kernel | 130 | 110 | 200 |
| Ours | 340 | 165 | 245 |
| Offered to one core, a second | 1.56 million | 2.7 million | 1.35 million |

The kernel's part is the roofline, and on loopback it includes the sender's side of TCP. The flood writes large segments. `hss load` writes small ones, and its column was taken on a slower day with the flags below.
So a refusal costs a twentieth to a thirtieth of an answer, and the kernel alone forbids less than about a fiftieth.

What is served is what the refusals leave. At 13 times the capacity they were 60% of the core, a third of them SRRs that came three times, and 33% of the attaches were served.
The kernel alone took 27%, so 70% would need refusals that cost us nothing. Beyond about 20 times, only the senders can help, by DOIC.

Of the first try's 340 ns, 100 went to names, digits and sets of AVPs, 30 to authorising the sender, and 100 to copying each answer into a Netty buffer, with page faults as those buffers came and went.
`Glance` now only notes offsets, the sender is the connection's unless that is a relay's, and a turn's answers gather in one plain array.

## How many calls may start

| Option | Verdict |
|---|---|
| Fixed counts, cut on trial, as in 0.7.0 | The agent could not tell a queue from a wait for a disk or an owner. All its special cases came from that. |
| Credits that the shards grant | Exact, but a new message, a second rule for mixed clusters, and a shard must divide its credit among agents whose needs it does not know. Not built. |
| A shard answers each heartbeat at once | It needs new shards too. Not built. |
| **A link is in order, so any answer shows that all earlier calls have left the queue** | Chosen. These are credits that need no message. A cheap look-up that every release answers at once serves as a probe, and its round trip is the queue's length. |

When the shard shares the agent's thread, the probe's round trip is the turn, so the same rule bounds the turn by time with no clock in the logic.

Wrong guesses:

- **Probe only when the window is full.** The largest window then hid a slight overload for 2.5 s, and its first filling passed for the nodes' pace.
- **A turn may take 25 ms.** Turns that were long for another reason cut the window to nothing. A probe now has 10 ms and two of our turns, up to 50 ms in all.
- **A starved thread needs longer still.** One had turns of 50 ms with a window of only 130. With up to 85 ms for a small window, two runs served 16,824 and 2,552 attaches a second, the second beside a build. Both dipped as deep as before, so it was undone.
- **ULRs can wait for the window like the rest.** A stall of 1.4 s then failed those of its first 140 ms. They may overdraw it.
- **A request that is too old for the socket is no concern of the gate.** It found the gate open, so it was decoded in full and refused with 3004, which brought it back. It now begins an overload. We expected that to end the dips at slow nodes, and it did not.
- **Refuse a hot subscriber only while its own MME is late.** Another MME that needed exactly its fair share then never caught up.

## Which code

| Code for a shed AIR | One site full | All full |
|---|---|---|
| 3004 | The next site serves it | Three times the refusals, and Open5GS's MME bars the phone for hours |
| 5012, as RFC 7683 section 8 suggests, or 4181 | The phone waits 10 s beside idle sites, [which was a bug](bugs/shed-air-gets-5012-beside-idle-sites.md) | One refusal, and a retry after 10 s |
| **3004, and 4181 once every site in reach says that it is overloaded** | As 3004 | As 4181 |

It takes one added field in two heartbeats, which 0.7.0 skips. 4181 is transient by definition, and 5012 is permanent. With one core a site, 3004 alone left 65, 52 and 4% of the attaches at 3, 5 and 13 times the capacity.
With 4181, the warm-up's overload and the flags below, the next run had 80, 57 and 41%. SRRs keep 3004, since we do not know that every SMS centre keeps a text after 5012.

## The compiler

The warm-up now includes a small overload. At the slow nodes, two runs before it served 964 and 4,314 attaches a second, the first losing 22 quorums, and one after it served 4,098 and lost none. The compiler still took 62%.

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` makes it compile rare branches too. One run then served 28,400 attaches a second, and we thought that we had the cure. Three alternating runs on an idle machine said otherwise:

| | Without | With |
|---|---|---|
| Slow nodes, attaches a second | 6,301, 16,290, 2,801 | 14,979, 11,388, 8,590 |
| 3 times the capacity, % of attaches | 92, 99, 101 | 90, 89, 70 |
| On time at 3 times the brief's peak, 2 cores a site, % | not reached, 64, 59 | 3, 26, 25 |

It costs more every day than it gains in a starved overload, so it stays off.

What is left at slow nodes is a dip that begins with the first refusals. A log of each second showed turns of 250 ms at the least window, with 8,000 requests read and the sockets seconds behind.
By inference, that is the interpreter again: time-outs and retransmissions take branches that the warm-up lacks. Reading 32 KiB and 60 ms in place of 4 KiB and 30 ms did not help. Not tried: those branches in the warm-up, and one compiler thread.

## Against 0.7.0

Three alternating runs on an idle 32-core machine, with the same generator. Other labs ran on the other cores.

| | 0.7.0 | New |
|---|---|---|
| Flood of 1.2 million, thousands of vectors a second | 38, 23, 25 | 353, 481, 477 |
| Quorums lost in it | 88, 86, 65 | 0, 0, 0 |
| Light MMEs' attaches that failed, of about 2,200 | 766, 730, 744 | 0, 0, 0 |
| Slow nodes, offered 30,000 attaches a second: completed | 693, 1, 253 | 3,023, 7,129, 5,451 |
| Their worst second | 0, 0, 0 | 331, 54, 46 |
| Quorums lost by them | 183, 300, 127 | 0, 0, 11 |
| Attaches that failed in the 15 s after | 46,448, 53,052, 62,524 | 32, 87, 2,756 |

Warm, the slow nodes can serve about 28,000 attaches a second, so the goal of 80% is missed by far. The runs of `hss lab overload` beside these were lost to a time limit in our script.
Its figures are those of the column "Without" above, where 13 times the capacity left 6, 36 and 24% of the attaches, and the first run's host was disturbed.
With DOIC, one run on the shared machine had 89% at 3 times and 66% at 13, and was normal after 2.1 and 2.7 s.

Ten minutes at 3 times the capacity, on the shared machine, served 103% of the attaches and lost no quorum, and service was normal 0.5 s later. Its worst second had 25%.
A node grew from 2,432 to 2,714 MiB, so memory is not flat. The waiting requests are bounded far below that; we suspect the old generation or the dead site's entries, and did not trace it.

Near capacity, two alternating runs on one core a site failed nothing, and ranked nothing either. The median AIR took 16.1 and 11.5 ms on 0.7.0, and 17.7 and 18.7 ms with this and the release's other changes. The machine was crowded, so a small loss is not ruled out.

## What else changed

A flood for one subscriber now gets whatever room is left, and so needs no hold and no trial. Overload reports aim a tenth above what is taken: when they aimed at it exactly, a period with no refusal let half as much again in.
The ULRs in flight are now bounded by `maxInFlight` alone, where 8,000 recent ones were allowed. A site whose only partner is much slower than itself was not tried.

## A sibling's long turns

With four shards a site and eight times the peak, AIR p99 was 142, 1,729 and 791 ms, against 32 to 56 on 0.7.0, while ULRs were as quick as before. ULRs may overdraw the window, and AIRs may not.

The window was sized by the last probe to return. A thread with short turns of its own allowed that 10 ms and a little more, but a sibling that is busy, or shares its core with the compiler, answers only once in each of its own turns.
Fewer calls do not shorten those, so the window fell to its least. `WindowTest` shows this with one shard at 2 ms and one at 30. That it caused the waits above is inferred.

Now the first probe to return sets the window, and the last only once it takes over 50 ms, which is the longest turn that a thread allows itself. With one shard nothing changes.

**The gain is unmeasured.** Three alternating pairs at 40 million subscribers were spoiled by the host, which stole 1 to 17% of the CPU time, and our script kept only their lower rate.

| Six times the peak | 0.7.0 | With the fix |
|---|---|---|
| On time, % | 65, 42, 36 | 38, 44, 76 |
| AIR p99, ms | 383, 414, 746 | 170, 660, 40 |
| Stolen, % | 5.3, 1.6, 10.7 | 14.7, 6.7, 1.3 |

One later pair ran side by side on a host that stole nothing. At eight times the peak, AIR p99 was 987 ms with the fix, and 1,638 on 0.7.0, which also failed 47,000 requests.

No request failed in the three pairs. One run of `hss lab overload` with the fix, on 2 cores a site of a busy machine, completed 62% of the attaches at three times a given capacity and then 86% at five times. It lost no quorum.

## A shard that lags

That rule still let one shard over 50 ms [throttle its whole site](bugs/slow-shard-throttles-its-site.md). Such a shard now leaves the common window. Only the last option was built.

| Option for its excess | Verdict |
|---|---|
| Refuse it | A stall of 150 ms would cost requests. And every overload has a slowest shard, whose ULRs and light MMEs would be refused with the rest. |
| Leave it on the link | The same once the link is full, and the shard would work on calls that have nearly expired. |
| Send it to another site | It needs a second rule for when the others are full too, and such calls cost more just when there is no room. |
| **A second set of gates, in a window of that shard's own** | Chosen. Every rule of the gates holds for it, so taking a healthy shard for a laggard does little harm. |

A request passes the common gate first. So one sender's requests keep their order, a flood is still refused undecoded, and the usual request pays one test of an empty list.
The second gate's refusals are left out of overload reports and of the site's being full, since both would slow the other shards' subscribers.
The UDM's calls, and an SRR's second call, pass no such gate. They count in the laggard's window, and only their deadline and the link bound them.
