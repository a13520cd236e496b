# A delivery report that comes late

## Problem

An independent checker paused an agent while an SMS centre reported a delivered text. The centre then reported its next text absent at another site, and retransmitted the first report there.
The copy took the centre off the waiting list, with no alert, for 20 phones of 20. The second text would have waited for the centre's own timer.

The simulator could not see it. Its centres never retransmit, and its model lets an RDR be applied twice. A comment even said that a repeated "delivered" could at worst cause a spare alert.

The mirror case was there too. A retransmitted "absent" yielded to a later ULR, but not to a later NOR or delivery. It then held texts back from a phone that was reachable, and that would send no further NOR.

## Options

Only the chosen ones were built.

| For a late "delivered" | Verdict |
|---|---|
| Refuse it within 70 s of a registration, like the others | The newer entry need not come with a registration. Half of the checker's phones had registered 90 s before. |
| Always alert the reporting centre | TS 23.040 removes it silently, and each priority text would cost a spare alert. |
| Have the agent report it as from no centre | No change to the log, but it misses a first transmission that is delayed inside the HSS. |
| **Alert its own centre if the report is late** | Chosen. A spare alert costs one SRR. |

| For a late "absent" or "memory full" | Verdict |
|---|---|
| Refuse every one | No such report would ever survive a failover. |
| Alert its centre at once, so that it tries again | An absent phone would be paged again for each report that failed over. |
| Keep the index of the last NOR or delivery | Exact, but the row is full. Eight more bytes are 320 MB at each site. |
| **Let those move the registration's index** | Chosen, as a purge already does. The price: another MME's retransmitted ULR gets 3002 for 70 s after such a report, and a PUR that races with one gets 3004. Every other reader of the index only becomes more careful. |

## Replay

Both changes alter what an entry does. Replayed under the new rules, an old log with a NOR and then a retransmitted ULR would lose a registration that had been acknowledged. So the owner marks the entries that it orders,
and unmarked ones keep the old rules. Release 0.5.0 would read the mark as "stale", so files and links are now of version 4.

`MessageWaitingTrapsTest` has five cases. All fail with the mark left off.

## What a second checker found

It ran 20 rounds of faults on the fix, with a new check: a centre that was told that it waits is alerted or still listed. That held 35,487 times, and fails 16 times in one round on the old code. It restarted an old lab on the new code, and all 1,800 subscribers matched.

Its check excuses one race, which it met 4 times and could provoke. A centre sends "delivered", and without awaiting the answer sends "absent" or an SRR through another site, which overtakes it within 0.5 s. The centre is then dropped with no alert.

| Option | Verdict |
|---|---|
| Alert if the centre was stored since the report arrived | An SRR that finds its centre already stored writes nothing, so there is nothing to compare. |
| Always alert | The only whole cure, but it departs from TS 23.040 for every centre, to guard those that reorder their own requests. |
| **Leave it, and say so** | Chosen. The calls overlap, and any HSS that they reach in that order does the same. A retransmission differs: its centre has done nothing wrong. |

We later [closed this race](reading-s6a.md#a-delivery-report-that-is-overtaken) by always alerting.

## The campaign on release 0.6.0

A third checker ran the same 20 rounds on `2dc2fdf`. No check of data, order or alerts failed, and the race above was met 6 times. One check of service did: 10 s after all sites had rebooted, one refused 3 of the campaign's 90,000 closing SRRs with 3004.
Its answers had taken up to 0.32 s just before, and the three were refused after 25 to 32 ms, which is under a round trip and just over the 20 ms at which an overloaded agent sheds an SRR. That fits shedding, but its counters were not kept. Eight more sweeps after reboots, of 0.5.0 and 0.6.0, refused none. The check is unchanged, and the cause is unproven.

It also upgraded from 0.5.0 three times under load. None of 70,691 AIRs failed, and registration stopped for 9.7 to 11.4 s.

## The last campaign

A fourth checker wrote its own campaign for `c6ee912`: 24 rounds of 13 kinds of fault, and about 640,000 requests, beside 14,250 a second of other load. No check failed, and they caught all 499 histories that it doctored. It met the race above 25 times.

It kept the agents' counters through 31 reboots of all sites, each with a sweep of 90,000 SRRs. Eleven sweeps had refusals, all with 2,000 or more in flight at an agent, and at every agent the rise in `shed` equalled the 3004s exactly. One sweep had 294, 10 s after the reboot and each after 25 ms, like the three above.

It also noted that an agent exports 0 for the partitions of a site that it cannot reach. We left that, since an alert on a dead site needs a value, and `max` over the agents gives the right one. A link that no end has told of, and the counters of a silent node, are left out.
