# Wait first, refuse later

This replaced the design in [admission.md](admission.md), and [one window](window.md) has replaced most of it. All runs here shared a machine whose other half had a load of 100 to 160 on 16 cores. Most are single runs, and rank only large effects.

## Problem

The old control had two answers to a request: now or never. After 125 ms of late calls it refused, so a stall of the host failed 216,294 requests at a load that the sites could carry.
It also let 40,000 calls a thread be in flight before that, each a few objects for the collector to copy. And it reset connections when refusals filled a thread.

## Where the excess waits

| Option | Verdict |
|---|---|
| In the sockets, by not reading | We could not tell how long a request had waited, nor put a ULR before an AIR. CLAs and DWAs would wait behind them. Not built. |
| As decoded calls | That is what lengthens the pauses. |
| **As bytes, in reused blocks, for each host and class** | Chosen. A request that waits is decoded twice. One that need not wait costs a few comparisons. |

## How many may start

| Option | Verdict |
|---|---|
| Rate × target delay, as before | It shrinks without end when the delay is not caused by load, and three of the old journal's faults were that. Own long turns had to be subtracted. |
| **A fixed number for each turn, and in flight** | Chosen. A wrong number now costs a wait and no refusal, so it need not be exact. It does encode today's costs, through one setting. |

The price shows in `OverloadTest`, in the model whose ULR queues eight times: the node's queue is 52 ms long, and was under 15. No ULR is refused in either.

## When it is an overload

A queue that grows for a second may be a stalled node or a burst. We found no signal that tells those from an overload sooner than the MME's patience does, so a gate waits until then.
A real overload therefore begins with a second or two of long waits. Once it is one, requests are refused by the *length* of their sender's backlog and not by its age, so a pause does not make a light sender look guilty.

Wrong guesses:

- **A request that had waited over 0.5 s could count as held up, and get a new deadline.** We landed that. But a held-up ULR yields only to *another* MME's newer registration, and the simulator's model has a change in doubt lapse after 2 s. We found both by reading.
  Only an AIR's wait is excused now. After a pause of over 1.26 s, ULRs and SRRs go back to their senders.
- **A sender with nothing waiting may always pass.** In the model one sender then took each place as it came free, and starved one that waited.
- **The overload is over when refusals stop.** With DOIC they stop because peers obey. The model went round in cycles, with 37,000 refusals in 3 s in place of under 7,500.
- **SRRs may have an eighth of the AIRs' places.** The mix has a sixth, so near capacity SRRs waited 1.3 s and failed while AIRs waited 60 ms. They now give way only while AIRs are shed. That was tested in the model alone.

## What a refusal costs

One core a site, all 200 MMEs at one site, three transmissions of each request. That core serves about 98,000 requests a second.

| Build | Offered | Served a second |
|---|---|---|
| Gates, and 3004 for all | 1.3 times capacity | 100,000 while the backlog grew, and **35,000** once it was shed |
| And 5012 beyond what other sites could take | 3 times | 61,500 |

In the first, 33% of the core was `recv` and `send`, and 10% reading the AVPs. That is about 2 µs a refusal against 10 for an answer, most of it in the kernel, so a shorter parser would gain little. We did not build one.
With three transmissions, three times capacity is about six refusals for each request of capacity, and they alone need more than the core.

| Way to shed the refusals | Verdict |
|---|---|
| Reset connections, as 0.6.0 does | It works, because the load then has no way to us. It lost 153,000 AIRs and SRRs with their connections, and failed 9,641 ULRs. The goal forbids it. |
| Leave requests unanswered | It saves the write alone, and the phone waits 3 s. |
| **5012 for AIRs, once more were sent on than other sites could take** | Chosen. RFC 7683 section 8 gives that code for it. The budget is a guess: no site knows the others' load. |
| The same for SRRs | Their repeats are a third of the refusals that are left. We do not know that every SMS centre keeps a text after 5012. Not built. |
| DOIC | We expected it to lose nothing. At three times capacity it gave 70 to 78% of attaches in four runs, no more than without it, and recovery took 1.8 to 3.2 s. The median AIR took 0.4 ms, so the site was often idle: we guess that the reports overshoot. Not mended. |

Even with no repeats at all, two refusals of 2 µs for each answer of 10 leave about 75%. So 90% needs steadier overload reports, or a kernel path that is cheaper than this host's.

Four idle machines gave 63 to 81%. The share is highest where the search found least, and the attaches served, 16,500 to 19,300 a second, differ much less.

The lab's search found a third of the capacity when the code was cold, since the compiler shares the one core, and then reported 260%. It now searches twice.

## The relay

Offered 200,000 transactions a second on one core, it carried 15,000 to 35,000. We suspected the HSS behind it, which sheds by the age of a socket's backlog, and then the relay's garbage. It was neither.

**A thread read at most 128 KiB of each socket in a turn.** With 200 MMEs a turn takes about 8 ms, and all their answers come over one connection: 250 a turn, or 30,000 a second. The HSS was idle, with its answers unread.

| Step | Transactions a second, of 215,000 offered |
|---|---|
| The HSS's new gates alone | 8,900 |
| A gate for each route, reused records, names and ways remembered | 16,500. The search of 200 connections for a host, 8.5% of the core, was gone |
| A shared budget of reads, and a large one for dialled peers | 85,000; for some seconds of the warm-up it served all but a few percent |
| Awaited answers in a table by their ids' low bits, no exception for a refusal, larger write buffers | 141,000 |
| 5,000 requests a turn in place of 2,500, to spread each turn's system calls | Not measured |

Calls to the kernel were 36% of the profile before the last step, and no method of ours was above 4%. Reading the AVPs was 6%, so a relayed request is still read in full.
A refusal costs a third of a relayed request, so beyond capacity the rate falls slowly and does not stay flat.

## A flood

A host may start about as many calls in a turn as all the others together. On a lab the others' AIR p99 still rose by about a fifth, from 14 ms, with an interval far too wide to judge 10%.
A flood that the site has room for is work, and work lengthens turns and brings collections sooner. Only refusing it could prevent that, and we did not want to refuse below capacity.

## Size

The package grew from 630 lines to about 900, since it now holds a queue. What went are the controllers: the standing delay, the limit from the rate, and the limit on connections.

## A slow disk

`experiments/slow-disk` delays one site's flushes in a lab. On real machines the longest ULR at the onset had been 518 ms, so a lone disk now counts as stalled after 0.2 s in place of 0.25.
That step's own gain was not measured. A handful of ULRs at the slow site are still refused, and take up to 3.2 s with their repeats. On real machines such ULRs were counted as waiting for a notice in flight. They were not traced.

## What the patience costs

A second reader asked that the other MME in `aHotSubscriberTakesTheRefusals` be refused nothing during the lead-in too, which had grown from 1 to 5.5 s. That fails: 12,733 of its 27,500 AIRs are refused
before the hot subscriber is singled out. The limit for each subscriber applies only once a gate sheds, and by then the backlog holds seconds of everyone's requests. The test does not assert this, and it is not mended.
The queue that the nodes may be given has also grown, from 15 to 60 ms in that rig.
