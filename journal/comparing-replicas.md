# Comparing replicas

## Problem

Three replicas apply one log, and nothing checked that they stay alike. `hss audit` reads every subscriber through the API, so nobody runs it often, and it sees only what the API shows. The cure was to empty whole nodes.
A difference can come from an entry that is applied differently, or from memory that changes.

## How to get a digest

| Option | Sees changed memory | Covers a new table by itself | Cost |
|---|---|---|---|
| A running hash of entries and answers | No | No: an effect need not show in the answer | On every entry |
| A running sum, updated in each write to a row | Only with a scrub as well | Rows yes, the heap's maps no | A read and two hashes in each of a ULR's writes |
| Hash a checkpoint as it is written | Yes | Yes | Almost none, but the sites checkpoint at different entries |
| **An entry has each replica hash what a snapshot would take** | Yes | Yes | One pass over the memory, at a pace that we choose |

Only the last was built. Its price is that a difference which is overwritten before the next pass goes unseen. By then it has also healed.

A snapshot copies a page before it changes. A sum needs no copy: the pages' sums are added up, so a page that is about to change is summed out of turn. A comparison thus takes no memory, and reads each page once.
CRC-32C finds any few flipped bits of a page, and the processor computes it. An index is laid out differently at each site, so it is checked against a parity of its own.

The sums go through the log, and not by messages. That gave order, retries and a verdict that outlasts a restart for nothing.

## False alarms

We expected a long hunt for maps that are saved in another order. Adding up a list's items in any order was enough: 120 seeds passed at the first try.
The simulator missed one real case, which `ReplicaAgreementTest` found as soon as it compared digests: `Coverage` noted a raise that its followers had already passed, and a restart dropped it.
On real processes, a lab of 0.8.1 went through four faults and an upgrade, and another was upgraded under a load with tariffs and VoLTE. Both were alike.

## What follows a verdict

| Question | Chosen | Why |
|---|---|---|
| Does the odd one go on serving? | Only if no other site does | Two witnesses say that it is wrong. A false verdict costs a round trip. It must not own either, or it would send its state to a site that recovers, and outvote the right one. |
| Is it rebuilt unasked? | Only [beside a dead site](bugs/odd-site-spreads-its-state.md#beside-a-suspended-site) | Two sites with one new release can be wrong together, and the rebuild destroys the evidence. |
| Two sites that differ | An alarm, and nothing more | Either may be wrong. |
| Drop the replica and recover it, or replace its state? | Replace | A dropped replica is a lost disk: what it had acknowledged is on one disk for a while, and its lane is gone. |

The follower stops storing, and takes only a state that reaches the end of its log. So nothing that it has acknowledged is lost, and it needs no special case for a log's suffix. The other two commit meanwhile. If one of them goes, it gives the rebuild up.

Our first plan had two ways to repeat an SQN, which we found by asking what the *wrong* state had issued:

- An offset that was too high has been used. The right one would reach those SEQs after some restarts. So the replica refuses a state until the log has raised it. That needs no memory between tries, and survives a crash.
- A lane counts by row. If the wrong state had a stray row, the counters belong to other subscribers afterwards. So the lane takes a new epoch.

A flipped high bit can thus leave a card far behind, to be walked up. We prefer that to a repeat. A restart that replays the disk forgets such an offset, and nothing can know of it then.

## Cost

Nothing is added to a request but one test of a flag. The rest was profiled with async-profiler for 40 s, on two nodes of one shard and 5 million subscribers beside a dead site, at 71,000 requests a second.
That shard reads 17 MB a second, which is the most that any does. The cores were shared, so the figure is a share of CPU time, and says nothing of waits.

| | Samples of 1 ms | |
|---|---|---|
| Both nodes | 49,534 | |
| Comparing | 142 | **0.3%** of them, and 0.18% of a core for each shard. That is about 9 GB a second. |
| Of those, pages summed out of turn | 17 | |

The cost does not grow with the load. At 40 million subscribers on four shards, each partition is compared every two minutes.
