# The return of every phone

## The problem

A rate of completed attaches does not say how long an outage lasts. A refusal costs a phone 10 s, and five cost it 12 minutes, so the last phone can be far later than the capacity explains.

The first run of `hss lab comeback` had six million phones, 2 cores a site and a site dead. The capacity allowed 25 s. Half had attached after 29 s, and the last after 1,540 s.

A trace with three million showed why. An agent held the first seconds of a wave, and refused them all at once when it decided that this was an overload. Those phones came back in one instant, with a gap before them.
In the gap the agent became patient again, so each round folded more of the wave together. By the fourth, 471,000 phones came within about a second, and the sites were idle for the other nine.

## The run

| Question | Choice | Why |
|---|---|---|
| What is "at once"? | Within 10 s | That is one period of T3411, so the retries begin evenly spread. `--over 1s` is the harder case. |
| The waits of 12 minutes and two hours | Skipped and counted, while every phone that is away waits | The sites are idle then. The last 3 s are played. |
| The least time | The phones over the best second's attaches | It ignores the phones' timers, so no HSS reaches it. |

## What the equipment does

| | Source |
|---|---|
| A phone tries five times, 10 s after each failure, and then waits 12 minutes. It gives an attempt up after 15 s. | TS 24.301 |
| One open MME waits 3 s for an AIA. | `S6A_AIR_RESPONSE_TIMER` in its source |
| Cisco's StarOS has at most 256 requests open to a peer, by default. | `max-outstanding` in its manual |
| Open5GS turns 4181 and 5012 into a plain retry, and 3004 into a bar of hours. | `emm_cause_from_diameter` |

The load has no window and waits 3 s, which is the worst of these. Its timers are exact, though a real radio would spread them. We left it so.

## The bound that the timers set

An HSS can work only while some phone is trying. If all begin within 10 s, and it holds each attempt for h seconds, the five attempts end after 50 + 5h s. Nothing comes for the next 12 minutes.
So **a cluster gets everybody back in the first round only if it can attach them all in about a minute.** That is 650,000 attaches a second for 40 million phones. Each further minute of work costs 13 minutes.

## The model

`experiments/comeback/model.py` has one queue, whose refusals are free. Each cell is when the last phone attached, in seconds. A column names the seconds of work, and the time in which the phones begin.

| MMEs with no window | 8 in 1 | 15 in 1 | 25 in 10 | 45 in 10 | 90 in 10 | 170 in 10 | Most held, in s of work |
|---|---|---|---|---|---|---|---|
| The bound, holding 2.5 s | 14 | 26 | 25 | 45 | 788 | 1,552 | |
| Wait, then refuse the backlog, as before | 1,538 | 3,094 | 30 | 1,527 | 3,061 | 14,510 | 43 |
| A short queue, and refuse the rest at once | 801 | 2,301 | 40 | 770 | 1,539 | 3,049 | 0 |
| The same, with a phone's last attempt first | 801 | 2,301 | 40 | 770 | 1,539 | 3,049 | 0 |
| The same, with silence for a refusal | 828 | 2,352 | 49 | 785 | 1,572 | 3,109 | 0 |
| Wait, serve the backlog, then a short queue | 24 | 766 | 30 | 776 | 1,549 | 4,600 | 15 |
| Always a queue of 1.5 s | 32 | 781 | 30 | 50 | 800 | 2,300 | 1.5 |
| A short queue, and a second for idle time | 22 | 761 | 30 | 53 | 813 | 2,303 | 4 |
| Newest first, in bounded memory | 24 | 44 | 31 | 52 | 810 | 2,301 | 3 |
| Hold every AIR for 2.5 s | 27 | 53 | 35 | 60 | 820 | 2,340 | 43 |
| **Serve the backlog; a long queue for 12 s, then a short one** | 24 | 35 | 30 | 53 | 807 | 2,318 | 4 |
| The last, with DOIC | 24 | 46 | 29 | 765 | 1,528 | 2,323 | |
| The last, if MMEs have a window and queue the rest for 15 s | 8 | 15 | 25 | 49 | 111 | 910 | |

What counts is that the HSS is never idle. A refusal on arrival keeps a phone's place in the cycle, and the queue that is left at the end of a wave fills the gap behind it.
An overload that has lasted over 10 s has no gap. The queue is then short again, which keeps waits low, and lets service be normal soon after.

Wrong guesses:

- **Favouring a phone's last attempt would help.** Phones that began together are all on the same attempt, so it changes who waits and not how many.
- **Newest first would be best.** It equals the long queue, but with DOIC it took 780 and 1,529 s for 45 and 90 s of work, and it must copy every request that it refuses.
- **A queue of 0.6 s would do.** We built that first. It cured 25 s of work, from 766 s to 39 s on real processes, but the model then gave 1,528 s for 90 s of work, which is about our 40 million.
- **DOIC would help.** A withheld AIR costs its phone an attempt too, and a report that outlives its wave leaves the HSS idle. The model flatters the other rows, since its refusals cost nothing.

The largest gain is the MMEs' to give: one that queues its attaches behind a window lets a phone's attempt last 15 s. We cannot impose that. [Back-pressure](slow-nodes.md#back-pressure) only makes an MME with no window time out.

The code stays 4181 once all sites are full. 5012 has the same effect on the phone, 3004 triples the refusals, and silence adds retransmissions.

## On real processes

With three million phones, the last attached after 31, 39 and 30 s, and [none waited 12 minutes](../docs/performance.md#the-comeback).
One run of 40 million, on a host that stole 16% of the time, attached only 13 million in the first round, and the last after 1,532 s. Its best second would have allowed two rounds.

A second run, with [cheaper refusals](refusals-in-runs.md), met a host that stole 41%. It could attach 367,000 phones a second, and attached 245,000 beside 3 to 4 million refusals. That is the two thirds that refusals leave at eleven times the capacity.
A round lasts about 55 s, so each attached 13.5 million, and 13 million were left for a third. Only 174 of 27 million ULRs failed, so no work was lost. Two rounds need about 365,000 a second, or a capacity of 500,000.

## The price

An overload of all sites that ends within 12 s leaves up to 2 s of AIRs waiting. By calculation, at half the capacity they keep others late for about 3 s more.
In one run of slow nodes, new AIRs were still refused for about a second after the load had fallen.

To be normal within 2 s at half the capacity, the backlog would have to be 1 s of AIRs and not 2. In the model, 90 s of work then take 1,528 s and not 807, and 170 s take 3,050 and not 2,318. With 1.5 s it loses almost nothing, but that still drains for 3 s.
Serving new AIRs first, once fewer come than we can serve, would let old ones expire, and so cost their phones 10 s to spare others one. We kept the backlog, and miss that goal.
