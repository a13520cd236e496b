# Simpler writes: intents, stamps and one catalogue

## Problem

In 0.8.1, agents drove every write as a chain of conditional puts, in about 3,300 lines. Writes across partitions had caused 53 of the 539 notes in `bugs/`.
A swap's step was inferred from its two records, and other writes landed between the steps. A third of the code only made racing writes take turns.

The times before, in one run of a lab with 30 ms between the sites, on six shared cores. The first five are medians of 7 or 21 calls.

| | 0.8.1 |
|---|---|
| PUT of a new subscriber | 158 ms |
| PATCH of a bar | 263 ms |
| PATCH of a number | 263 ms |
| A swap | 2,479 ms |
| PUT of a profile | 648 ms |
| A load of 100,000 new rows | 2.8 s |
| The restore of those | 8.5 s |

## A swap is a logged intent

A `SwapIntent` names both SIMs, and the versions on which the agent has judged them. Each step is one entry, which the state machine judges (`SwapIntents`).

| Step | At | Effect |
|---|---|---|
| OPEN | The new SIM | Logs the intent, and locks the SIM. |
| GIVE | The old SIM | Logs the intent, locks the SIM, makes it `swapping`, and answers with its service. This decides the swap. A refusal raises the version, so no copy of the step can succeed later. |
| TAKE | The new SIM | Gives it the service. If the partition has no room for that, it drops the intent, and UNDO makes the old SIM active again. |
| | The claims | The number and the addresses pass to the new SIM. |
| RETIRE | The old SIM | Makes it `swapped`, and unlocks it. |
| CLOSE | The new SIM | Unlocks it. |

Nothing else writes a locked SIM, so the service is copied once, and the driver (`OpenSwap`) is a straight line. Each step may be sent again, by any number of agents.

**The owner finishes it.** A shard has no client for other partitions, so the owner of either SIM hands an intent that is 4 s old to an agent. That agent sends INQUIRE in place of GIVE, which ends an undecided swap for good.
Letting it decide was the first plan. But the caller may have given the swap up and written the old SIM since, and only the caller's agent knows when the request arrived.

**Other writes wait,** and never help. In 0.8.1 a bar of the old SIM landed between the steps and made the swap copy again. In 0.9.0 the API made it on the new SIM once the swap had ended.
Our first rule for that [lost a second write](bugs/second-write-in-a-swap-is-lost.md), and the next [barred the wrong card](bugs/late-write-follows-a-swap.md). Such a write is now refused.

**Backups.** A site that is alone mends its copy from the steps that both partitions keep. GIVE also hands over the steps by which the service came to the old SIM, so the last SIM of a chain mends the whole chain.

We had meant to drop the [three pauses](backup-cut.md) too, by mending every backup so. That lost on paper. A row in a backup has no version to hold against a step, a round has only the rows that changed, and full backups, followers and exports would each need the rule.
The pauses are a few lines, and the lock now enforces the last of them on everybody. So a swap is hardly quicker.

**Upgrades.** The steps need level 9, and swaps get 503 until then. As a partition reaches level 9, each reservation of 0.8.1 becomes an intent with no version for the old SIM. INQUIRE then goes on if that SIM is `swapping`, and otherwise the new SIM is released.
Until then an upgraded agent [ends such swaps by that release's puts](bugs/former-swap-waits-for-finalizing.md). A restore or an import can still leave a SIM `swapping` with no intent. It is not locked, and its repeat is an ordinary swap.

## Numbers and addresses stay claims

A new number could be an intent too. But a claim is only a hint until the record confirms it, so one whose caller has died needs no finishing, and locks nothing. An intent would add a step, a round trip and a wait, and we know of no bug that it would remove.

## A write is one entry, and takes no turn

The plan was an entry that the state machine merges into the row, which keeps its last writer's stamp.

| Option | Verdict |
|---|---|
| Merge in the state machine | Nearly every verdict on a write rests on the stored record: the status, a tenant's grants, the addresses against the plan, the ETag, and the audit log's line. They would all move into the log's frozen rules. And a put on a version must stay, for ETags, for claims and for a mixed cluster with 0.8.1, so this would be a second implementation. |
| A column of stamps | It takes 6 bytes a subscriber, and the clock would have to survive a restart of all sites. No snapshot of level 8 can hold it, so a mixed cluster would need today's mechanism beside it. |
| **One put on the version in the nearest copy, judged by the stamps that its replica remembers** | Chosen. That reading takes no round trip, so a write without a rival is one entry. The calls and entries are those of level 8, so it is also the only implementation. |

What goes is the waiting: announcements, tickets, deferred entries, and each replica's list of who waits. A write yields to a later one that has taken effect, and otherwise tries again.
So of two writes that reach different agents within a round trip or two, the earlier can get 503. Writes at one agent queue there, in the order of their arrival, before their first reading.

That queue also mends a bug: a refusal on the first reading, such as a 404, had not waited for an earlier write.

We first let stamps decide alone. The simulator then had a write that was held up for a second undo one that had reached another agent in the same millisecond, in 6 of 240 seeds. So a single write that was not ready within half a second still yields to everything since its arrival.

**The cost.** In the simulator, nine writers at three sites wrote one subscriber without a break. Of their 45 writes, 8 to 12 yielded in each of 12 runs, where 0.8.1 stored all. At one agent none yields.

**The turns came back.** Those refusals were a regression, and so was another: a write whose body was a second late yielded even to earlier ones. In a probe, 81 of 409 failed where 6 of 461 had.

| Option | Verdict |
|---|---|
| Merge in the state machine | Besides the reasons above, it does not put two agents' writes in order. An earlier write that reaches the log second must still yield, or undo a later one. |
| Revert | It brings back deferred entries, and 300 lines in each replica. |
| **The agent's queue announces each place to the key's three replicas, and a write asks its own before it commits** | Chosen. Nothing of it is in the log, and 0.8.1 speaks the same calls. |

A write commits no sooner than a round trip and 10 ms after its arrival, so one without a new number has lost the round trip that it had gained. In the first 20 s of a load, each row makes one more call within its site. Three imports of 100,000 rows took 3.8 to 5.2 s, against 3.6 to 3.9 s, but on crowded cores and with other changes between the two builds.
An announcement also tells the replica when a write had arrived. So one that was held up now passes those that came first by both the stamps and that clock.

It still yields to one at another site whose announcement came after its own arrival, since nothing shows which was first.

These are from one lab each, with 30 ms between the sites, on crowded cores. A pair is two PATCHes of one subscriber at random agents, 0 to 150 ms apart. The times are medians of 21 calls.

| | 0.8.1 | Without turns | Now |
|---|---|---|---|
| Pairs with a 503, of 200 | 0 | 10 | 0 |
| The same if the second's body is 1 s late | 85 | 142 | 26 |
| PUT of a new subscriber | 151 ms | 151 ms | 141 ms |
| The same without a number | 149 ms | 82 ms | 142 ms |
| PATCH of a bar | 260 ms | 180 ms | 242 ms |

We first had the first reading wait for other agents too. A flood of writes that are all refused for their number then ran one at a time across the cluster, and `NumberMovesInASwapTest` never came to rest.

**Shared addresses.** A restore's rows that name one address ran one after another, since each would void the others' puts by taking the claim over. They now take no claim over, join the further holders at once, and so need no order. With 80 holders, a restore went from 63 s to 3.1 s.

## Results

These are from one run each, on the same crowded cores, half an hour apart. So only the differences of whole round trips mean much.

| | 0.8.1 | Now |
|---|---|---|
| PUT of a new subscriber | 158 ms | 138 ms |
| The same without a number | 150 ms | 73 ms |
| PATCH of a bar | 263 ms | 190 ms |
| PATCH of a number | 263 ms | 250 ms |
| A swap | 2,479 ms | 2,120 ms |
| PUT of a profile | 648 ms | 581 ms |
| A load of 100,000 new rows | 2.8 s | 3.1 s |
| The restore of those | 8.5 s | 6.3 s |

The product lost about 380 lines, all of them with the turns. The swap is as long as it was, with about 290 lines now in the state machine.

Two records of racing writes, swaps and loads under 11 faults and a resize held 6,030 writes and 624 swaps. One order explained every group's answers, if a row that "may have been stored" counts as in doubt. No cancel was missing.

A bar misses the goal of two round trips. It is stored after one, and the news that the third site has it still [rides on heartbeats](round-trips-of-a-write.md).

## The catalogue has one writer

This part is only [a draft](../experiments/catalogue-writer/README.md), so the product still has its lease. Partition 0 logs each change as an intent with the next number, on the number that the agent has read. That replaces the timed lease. The change is then pushed to the other partitions, each of which refuses a lower number, and the owner finishes one whose agent has died.
A deletion still has two phases. Reads ask only partition 0. Copies that differ after a waiver, or that 0.8.1 has left so, are compared with partition 0 and mended by the same push.
