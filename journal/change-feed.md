# The change feed

**The problem.** Billing and fraud systems had to poll, and a backup lost up to a day. Both need "what has changed since here", from any site, without a gap.
A ULR must pay nothing without a reader, and a subscriber's memory was already over budget.

## Where the changes come from

Only the last option was built. The others' figures are estimates.

| Option | Against it |
|---|---|
| Read the log | An owner keeps 16,384 entries, and a replica that has moved has none. An entry is a request, and does not say whether it took effect or which device it replaced. |
| A replicated table of events | Every ULR writes about 100 bytes more, reader or not, and every snapshot carries them. It still overflows. |
| Scan the rows' indexes alone | Twice a second is 80 million rows a second. A bar that is lifted between two scans is never seen. |
| **A local ring of events, with the scan behind it** | Two paths, which must join in order. |

The scan needed no new column: `LastWrites` and the registered index were there. The rings take 320 KB a partition, off the heap, and only once a reader has asked. Provisioning has a ring of its own, so that a storm pushes none of it out.
A stream asks the other two sites to keep rings too, since a failover would otherwise always lose events. Without a reader, a ULR tests one boolean in an object that it uses anyway.

A backup also needs raised offsets, owed withdrawals and IMS data. `LastWrites` cannot note them, since a late put yields to whatever it holds. A column would cost 6 bytes a subscriber.
One index for each 64 rows costs an eighth of a byte, and a scan then sends 63 rows too many.

## Joining a scan to the events

A scan takes many pages, and the events from its first entry on follow it. A row that is read late would then be followed by an older event.

My first rule left out each row whose index is above the scan's beginning. That loses changes: a NOR or a repeated ULR raises the registered index and makes no event, and so does a deletion of nobody for `LastWrites`. It also starves a busy subscriber.
The rule now leaves a row out only if the ring has an event for it. If the ring no longer reaches back to the beginning, nothing is left out, and the cursor demands another scan.

That rule [never ended on a large partition](bugs/scan-races-the-feeds-ring.md), since the ring had to outlast the whole scan.

| Option, on paper | Verdict |
|---|---|
| A larger ring, or a quicker scan | Still a race, which a larger partition or a slower link loses. |
| The highest index of each 64 rows, so that a scan skips most | A ULR would write it. ULRs fall evenly, so after a few seconds of the storm it skips little. |
| Keep the rows in the order of their changes | Two links in each row, and more cache misses for each ULR. |
| **Give the events first in each page, and then go on with the scan** | Chosen. A state is read when the reader has every event up to it, so none that is older can follow. That deleted the rule which left rows out. |

A cursor's `scanIndex` now moves with the events. It still means that the reader has the rows before its place up to that entry, so 0.9.0's nodes and cursors mix with today's.
An event in a scan's page may follow a gap that the scan has yet to find, so it brings `behind` as a state does. `FeedPageTest` found that.

A reader may have handled lines beyond its cursor. If that cursor still said "from the start", the next scan would skip the tombstone of a subscriber that the reader already had. So no cursor is given until every partition has answered.

## Time

The log has no clock. A time in each entry would cost every ULR, and a time in each row 4 bytes or more. So an event has the time at which its replica applied it, which the agent turns into wall time.
A replica that was last known current over 3 s ago records nothing, so a replay gives no false times. A state has the time of its reading.

## Lost history

After a waiver, an index can name two entries, and a lost subscriber has no tombstone. Raft's term cannot tell the histories apart, since snapshots keep no old terms. The total surcharge can recur, and a restore into the running cluster raises it without losing anything.
So the entry that covers a loss changes a mark, and a cursor holds a hash of that mark and the founding id. Another hash gives `reset` for all partitions, because readers know no partitions.

Reads could wait whenever a loss is possible but not yet covered, as those of the surcharge do. That would stop the feed and the backup whenever a site's only peer is recovering, while writes go on. So they do not wait, and `reset` comes with the covering entry.

## Measured

All runs were on one crowded host, and none had 40 million subscribers.

**Without a reader,** against the commit before, with one core a site, one site dead and 500,000 subscribers. The spread between runs is larger than any difference.

| Three alternating runs | On time at 1.5 times the peak | At twice the peak | CPU a request at twice the peak |
|---|---|---|---|
| Before | 91, 93, 89% | 76, 37, 35% | 10.2, 10.4, 10.4 µs |
| After | 73, 70, 100% | 64, 29, 97% | 10.2, 10.4, 10.2 µs |

**With a reader of registrations,** in the same lab with 64 partitions. One core's share of the storm is 0.75 times the peak, or 18,750 ULRs a second. Each run had four steps of 5 s at that rate, and one at twice that.

| Run | Reader | On time in the storm | AIR p50 | At twice the storm | Stolen CPU |
|---|---|---|---|---|---|
| 1 | No | 98, 93, 90, 95% | 2.6 to 3.2 ms | 67% | 4 to 10% |
| 2 | Yes | 65, 85, 98, 81% | 2.0 to 4.8 ms | 53% | 6 to 8% |
| 3 | No | 99, 99, 100, 98% | 1.7 to 2.1 ms | 92% | 2 to 6% |
| 4 | Yes | 98, 100, 95, 97% | 1.7 to 2.7 ms | 97% | 2 to 5% |
| 5 | No | 91, 100, 100, 97% | 1.7 to 4.4 ms | 99% | 0 to 6% |
| 6 | Yes | 96, 93, 99, 100% | 1.3 to 3.1 ms | 99% | 0 to 5% |

The generator was late throughout runs 1 and 2, so they rank nothing. The nodes took 0.4 to 0.9 µs more for a request with a reader, of 25. The reader got 1.19 million lines in each run, and 6 of those in run 4 were states.
The thread that wrote the JSON took 6% of a core, or 3 µs a line. It shared that one core with the shard.

**Through faults.** A lab had 500,000 subscribers, 256 partitions, 1,000 ULRs a second and provisioning, all on two cores. The first whole state took 8 s.
The reader was killed three times, and its site was killed, restarted and frozen. It ended with all 500,019 records and 85,015 registrations as the API lists them.

## What the checks found

`FeedPageTest` compares a reader with the true state after every entry. The simulator's readers catch three planted bugs within 30 seeds, and tests catch two more.
When backups gained the S-CSCF's name, no rule told the feed that it had changed. `FeedPageTest` failed until one did. Otherwise a continuous backup would have kept that of its last full backup.
