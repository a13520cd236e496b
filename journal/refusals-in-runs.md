# Refusing in runs, and only once

All runs had six cores of a shared AMD EPYC machine, with one core a site. Its speed changed by up to a factor of two within 15 s, so a profile's shares say more than a run's rate.

## Problem

With a site dead, ten times the capacity left 44% of the attaches. One site alone, whose MMEs repeated each refusal there, kept 39% at three times. Other runs showed over 100%, so the capacity was wrong too.

## Measuring the capacity

| Method | Verdict |
|---|---|
| The best step of two searches at the start | Too early. A lab gets faster for minutes. |
| The best step of a search before and after each overload | The best of noisy steps is too high. |
| **The mean of three steps that filled the lab, before and after; the higher counts** | Chosen |

The search before the first overload was still the lower in eight of nine runs, by up to 30%. So "three times" offered only 2.1 to 3.0 times what counted, and its share may be too low. We did not find out why.
One share of 108% remained, with the host faster in the overload than on either side. A run now says so in both cases.

## The cost of a refusal

Of our 235 ns, stepping over the AVPs was a fifth. The rest was spread over fifteen methods, from the watchdog's clock to the metrics, and none was worth tuning.
But all of it gives the same result for the next request of the same read, if that is alike. So a refusal for lack of room goes on along the bytes: it compares the next message's header and AVP headers at the offsets that it knows,
changes the ids and the Session-Id in the last answer, and counts once at the end. A ULR, a CLA or another priority ends the run.

| At ten times the capacity, one profile each | Before | With runs, and SRRs refused once |
|---|---|---|
| Refusals a second at a site | 1.1 million | 0.65 million |
| An answer on that host, µs | 8.1 | 10.6 |
| Our part of a refusal, as a part of an answer | 1/35 | 1/85 |
| The kernel's | 1/45 | 1/46 |
| Both | 1/20 | 1/30 |
| Attaches, % of capacity | 44 | 73 |

The parts are our sums of a profile's lines, and rough. **The kernel alone forbids a fiftieth.** Its cost is copies, and the freeing of the senders' segments, of which loopback charges us both ends.
At three times the capacity a segment holds about one request and runs are short, so a refusal costs more there.

Thirteen times the usual mix needs 9.1 refusals for each request of capacity. At a thirtieth they leave 70%, and with the kernel's part alone 80%.

Not built: writing a connection's refusals right after its read, while they are in the cache. By arithmetic, the added system calls cost what it saves.

## SRRs

With 3004, a refused SRR came three times, and SRRs were a third of all refusals. They now get 5012 where AIRs get 4181.
We [had held back](slow-nodes.md#the-roofline-of-the-refusals) for fear that a centre drops the text. But once every site has said 3004, its request has failed as well, and we know no cause but "system failure" for either.
SMS gateways' manuals list that cause as temporary. We could not open the table of TS 23.040 itself, and tried no real centre.

The load and the simulator now count 5012 to an SRR as a failure, and not as a wrong answer. To any other request it stays wrong.

## An MME that has no other way

3004 assumes that the MME reaches a site with room. The sites' word on their load cannot tell whether it does.

| Option | Attaches at three times, % | Verdict |
|---|---|---|
| Runs alone | 68 | Each repeat also wakes another connection. |
| A budget of 3004s | | That [was a bug](bugs/shed-air-gets-5012-beside-idle-sites.md). |
| Follow one refused request, and give 4181 once it has come back twice | 74 | The MME's other connections then looked light, so the sample was served at its first return, and the finding lapsed. 59% of refusals were still 3004. |
| **The same, and the sample is refused again** | 81, 75, 92, 70 | Chosen. 8% are 3004. |

One return is not enough, since an MME with two connections to an agent may try both before the next site. Repeats that go to another process of the same site are not seen.

## Against 0.7.0

[The figures of 0.8.0](earlier-releases.md#overload) have three alternating runs. Their medians are 89, 83 and 68% at 3, 5 and 13 times, for goals of 90, 80 and 70.

## The price below capacity

In five pairs at twice the peak, the new build had fewer attaches on time in every one: 13, 29, 23, 71 and 71%, against 59, 62, 93, 77 and 91. The gap shrank when it ran first, and its host stole more in four of the five.
In one profile of each at 2.2 times, the methods that changed had under 2% of the core, and at most half a point more than before. So we found no cost, but the pairs do not rule one out.

## Newest first, again

After an overload of 10 s, service was normal only 1.5 to 4.0 s later, since [a wave's backlog](comeback.md#the-price) drains first. Serving the newest first would end that at once.
But the old requests then expire in place of filling the next gap. In the model (`ChosenNewestFirst`), 90 s of work took 1,527 s and not 807. We kept the order.

## The cost without an overload

Three more pairs of `1a8821cd` and its parent ran at twice the peak on one core a site. They had 67, 93 and 86% on time, against 84, 94 and 79%, and the same CPU time. In each pair the host stole over 1%, so they too rank little.
The ten minutes at eight times the peak include this change.
