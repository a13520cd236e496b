# Suspending a silent site

## Problem

A rebooted node cannot tell its disk from an old one, so it asked both other sites what it might have acknowledged. With one site dead, any reboot
stopped that node's partitions until an operator waived the dead site. A burnt site is gone for weeks.

b may recover from a alone only if b cannot have committed anything with c. So c must be out of the majority first, and both a and b must know it.

## Choices

**An entry, not a new membership.** Suspension only takes majorities away, so Raft's own safety needs no new argument. Suspend and Readmit are entries with no command and a negative
proposal id, so no codec on the request path changed. That path gains one comparison for each entry stored, and one for each batch streamed or query confirmed.

**Readmit at once, not after catching up.** The plan was to wait. But a readmitted site that lags is just a follower that lags, and a large rebuild takes minutes, in all of
which the price below would be paid. All that it must have first is the present generations, or it would believe a replaced process. It gets those in a message and
echoes them once flushed. Carrying them in the entry would have lost them in a snapshot.

**No suspension at shutdown, and no command for it.** A stop during a ten-second split would make the price due in a case that 0.6.0 survives. A command would save under a minute. [One came later](flapping.md).

## The minute

| A shorter wait | A longer wait |
|---|---|
| A reboot soon after a site's death needs no operator. | A split that moves from c to b, with no moment between, needs none. |

Both bad cases end by themselves when the awaited node returns, and neither stops authentication at a node that has not rebooted. Routing faults and failovers tend to move within seconds, and
a planned reboot can wait for the alarm, so a minute errs towards the split. We have no field data, so it is a setting. The price needs the second site to go within about three round trips of the first one's return, or before it.

## What the tests corrected

- **Silence is not absence.** The first version suspended a site that this replica had not heard for a minute. In a split that moved every 52 s, b was alone, then c was. b had then not heard c for
  a minute, and suspended it 8 s into its split. The next move stopped the partition. The second version counted only while an owner had the third site with it.
  That failed in a lab at the storm's rates, on 14 cores with a load average of 80: spells without an owner started the count again, 21 of 256 partitions were not suspended after 65 s,
  and a reboot then blocked them until the dead site returned. The third is also the simplest: neither survivor has heard the site for a minute. Only a survivor's restart begins that again.
- **An empty disk beside a reboot.** The plan let only the peer's report excuse c, because one's own disk may be old. So when b lost its disk and a merely its power, b could recover from a, but a waited for c: empty b knew of no
  suspension. But only one disk is lost at a time. If a is whole it has forgotten nothing, and if b is whole it holds any Readmit. So a's own knowledge counts when b holds no later change.
- **A try that only the suspended site saw.** (Found by reasoning, then tested.) b asks, only c grants, and b loses its disk. It recovers from a under a lower generation, and c later calls it superseded. A recovery from one site now
  steps 16 generations further, for one more round trip. Its first test passed without the step, because a report from c was still in flight. Planting the bug showed that.

## In the lab

`hss lab chaos --faults DEAD_SITE` (and `DEAD_NODE`), with two nodes a site, 5,000 subscribers and about 5,000 requests a second, on a busy machine. Seconds from the
start until both other sites served, one run each, with the second way of counting the minute:

| Beside a dead | Reboot | Old disk | Both reboot | Empty disk and a reboot |
|---|---|---|---|---|
| site | 0.3 | 1.2 | 2.0 | 1.8 |
| node | 1.5 | 2.2 | 2.0 | 2.6 |

The audit's `reboots_beside_dead_site` passed with the third.

At the storm's rates, with the third way: `hss lab chaos --faults dead_site --scale 3 --subscribers 500000`, twice, on a busy machine. No recovery was blocked, no promise was broken, and the dead site was readmitted by itself.
Seconds from the end of the warm-up, when links open, until both sites served:

| Reboot | Old disk | Both reboot | Empty disk and a reboot, the copy included |
|---|---|---|---|
| 2.6, 2.0 | 3.9, 4.2 | 2.7, 2.7 | 5.2, 8.5 |

So small a disk is read up to 3.3 s before the warm-up ends. `dead_node` was not run at these rates.

A split that moved from c to b to a, for 35, 35 and 15 s, and then flapped four times, suspended nobody. Of 37,500 ULRs, 213 failed after their retries, and 214 on 0.6.0. No AIR or SRR failed on either.

## What the simulator can see

With long outages added at random, 600 seeds caught only 2 of 13 planted faults in suspension, both by a lack of progress. A loss needs three faults in order, each at the right moment: c returns, b leaves, they change places, and
a loses its disk. An *ambush* now deals that order, timed by the nodes' own counters. Five faults in what counts and what excuses are then caught within 700 seeds, and are kept as planted bugs.
Those that cost only progress while a site is away, or need a replaced process, are caught by the scripted tests.

One case was known and left at first, and has [since been fixed](bugs/suspended-site-readmits-itself.md). A suspended site may stand once the log holds its Readmit, which it has uncommitted only after a waiver of another site. If it then dies as owner at once, is elected again by the returning
waived site, and that site loses its disk once more, a vote can be forgotten. Forbidding it would leave the best log unable to stand.
