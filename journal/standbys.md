# Standbys inside a site

## Problem

Beside a dead site, a lost host stops registration for its partitions until they are [rebuilt](self-healing.md). That took 12 s to decide, and then a copy over the wide-area link: 28 s in all for 10 million subscribers. The goal was 3 s.

## Options

| Option | Verdict |
|---|---|
| A Raft learner that the owner feeds | The owner is at another site half of the time, so each entry would cross the link twice. The learner would have no table of INDs. |
| A copy that every commit waits for, and that then takes over without a recovery | It would save about 0.5 s once, and add a flush and a second machine to every ULR. |
| A copy in memory alone | No disk and no checkpoints. But it could acknowledge nothing until it had written them all, which is seconds. |
| **The dormant copy of a hand-over, fed for good** | Chosen. `Mirror` is the half of `HandOver` that copies, so there is no new message. |

A standby lags, so it is an old disk, and recovery bears those already. It starts wherever an empty replica would have, and counts as a lost disk.
Two of its differences from a real old disk could have broken promises. We found both on paper, and each has a story and a planted bug.

- **It may be newer than the disk.** A follower takes an entry for committed once its own disk has it. Sent before the flush, that record let the standby apply an entry which a power cut then undid. So a standby gets only what has been flushed.
- **It has the right generation.** An empty disk must learn the one that it replaces, and waits there for the check that keeps two live sites from both rebuilding. A standby skipped that, and both sides of a cut took ULRs. It now lowers its generation first.

The owner dropped each entry as soon as its follower had it, which is sooner than a standby does. That would have cost a whole copy after all, so it now keeps 512 more for each of 256 partitions.

A node is given up after 1.5 s, the time in which a call fails. No safety rests on that, since [both holders may issue](halves-of-the-inds.md#what-was-built). Under the earlier tenure, a lone node would have stopped after a second.
The price is that every crash beside a dead site costs 17 epochs, where a restart costs one. With three sites the wait stays at 300 s, since nothing fails meanwhile.

A start deletes its standbys, and a broken link makes them afresh. Going on from where they were would need the sender to keep its old records.

## In the lab

Two nodes a site had a million subscribers and 9,500 requests a second, beside a dead site. Everything shared 3 cores, and each figure is one run.

| | Without | With |
|---|---|---|
| Attaches on time again: a crash, a silent host | 15.8 s, 15.9 s | 3.4 s, 5.1 s |
| Failed ULRs | 15,198 and 15,226 | 2,020 and 1,467 |
| A site's memory | 1,793 and 1,814 MiB | 2,119 and 2,127 MiB |
| A site's disk, mostly log at this size | 414 and 419 MiB | 532 and 597 MiB |
| CPU for a request, before the crash | 193 µs | 202 µs |
| Attaches on time before the crash | 97.3% | 94.3% |

Memory grew by 335 bytes a subscriber. In the second pair the cores were too crowded for the generator, so its 130 and 175 µs rank nothing.
The failed ULRs are those of 1.2 to 1.6 s, and later ones wait and succeed. But the goal of 3 s is missed if it means on time. A silent host's own MMEs wait 3 s before they turn elsewhere.

With 40 million, four nodes a site and the peak, a rebuild without standbys took 23 s, on a host that stole a third of the time. That run has yet to be made with them.

## What the simulator found

A hand-over among three live sites never ended while both others were drained, since they take ownership only for a move. It is now left to one.

## Rebuilds that looked like a waiver

A waiver adds 4,096 to the count in a generation, and a rebuild beside a dead site adds about 36. So a hundred rebuilds raised all SQNs, and standbys make rebuilds common.
From level 7 on, a count moves to a range above 2^30 in which a waiver adds 2^20. A node may now be away for 14,000 such rebuilds, and a partition has 29,000. An idle card's range is spent after 960.
Taking the bits from the random half would have needed no second range, but two recoveries must never draw the same generation.

## On by default, and sooner

A tester lost a host beside a dead site, behind links of 100 Mbit/s, and attaches failed for 34 s. Standbys would have helped, but were off.

**The default.** A file without the setting may be that of a cluster whose hosts have no room, so its meaning cannot change. The first `hss init` writes `standbys: true` into the operator's own file.
Keeping it only in the hosts' copies would have let a file that is copied by hand turn it off.

**The wait.** A node is now given up 0.2 s after its link has failed, which a silent one does after another 0.2 s. A pause of that length refuses ULRs beside a dead site anyway, and probation bounds the epochs that a stuttering node can spend.

| In the simulator, with 58 ms between sites | A crash | A silent host |
|---|---|---|
| The shorter wait alone (0.4 s, as first tried) | 1.0 and 1.4 s | Over 2.5 s |
| 0.2 s, and the link to a node that is given up is closed | 1.0 and 1.0 s | 1.4 and 1.3 s |

The two figures are for the owner's node and the follower's. We had expected the first row to be enough. But an open link kept the silent node's announcements alive, so its place was not vacant until the transport gave up.
The rest is about ten round trips of recovery. A recovery now repeats its question as soon as it has learned whom it replaces, and the other site sounds for an election as soon as it has ended. That removes up to 0.3 s of waiting for timers.

The old wait of 1.5 s had silently outlasted the given-up node's lease on its keys. A change of keys waits a lease beside a suspended site anyway, and now also for a lease after that site's return. We found that on paper, and no test shows it: it needs sites far closer than 58 ms.

**A planned restart.** A node that is told to stop while one other site does not serve drains itself first. Each hand-over has only its last step left, so all run at once. They do not wait for a suspension, since the stop would otherwise be a certain outage.
With three sites it just stops, which fails nothing and spares the way back.
