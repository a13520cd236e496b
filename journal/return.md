# A node's restart, and a site's return

## Problem

With 40 million subscribers on 4 cores under the storm, a site that had been away for minutes served after 58 s, and 10% of attaches were late meanwhile. The goals are 10 s for a restart, 20 s after a long absence, and 1%.

All figures here come from a day on which the machine's other 16 cores had a load average of 90 to 140. A node then spent twice its usual CPU time on a request, and the generator wrote up to 2 s late. Times to serve are
therefore high, and waits say little.

## The floor

For 6.0 GB of snapshots, in CPU seconds. The rates are from the profile of a start, except the first touch.

| Step | Rate | CPU s |
|---|---|---|
| Read from the page cache | 4 to 5 GB/s | 1.3 |
| Decrypt, with the JDK's AES-GCM | 2.5 to 3.5 GB/s | 2 |
| Fill the indexes, 80 million rows | 30 ns a row | 2.5 |
| First touch of a huge page that the host has | 0.04 to 0.12 s a GiB | 0.7 |
| The same, where this virtual machine's host must supply it | up to 4 s a GiB | 5 to 7 seen, up to 25 |
| Replay a log of a third of that size | | 5 |
| The warm-up, and the compilers, in the first 11 s | | 14 |

That is 26 to 32 s, or 6.5 to 8 s on 4 cores, after 1 to 2 s for the JVM and before 2 s to link and catch up. So 10 s has no slack, and the largest item is not the data but the compilers. A long absence adds 4.9 GB over the links, which takes 6 s at the
senders' pace, and as long on the receiver's disk.

## What was wrong

We expected rows to be copied one by one. They were not, but each page was copied three times through the heap.

| Found | Change |
|---|---|
| Each page became three arrays on its way from disk, and two on its way out. A page that changed under a checkpoint was kept on the heap, for collections to copy. | Pages go through one reused buffer, and their copies stay off the heap. |
| Indexes were built in a second pass, which at a transfer was one long turn. | Page by page, with the slots fetched together. |
| The log was as long as the state: 7 GB to decrypt, and half of it to apply. | A third. It costs three times the checkpoints, which are 3% of a node's CPU in the storm. |
| A transfer had 8 chunks under way, for each of 4 partitions, acknowledged from disk. | Up to 128 for one partition at a time, acknowledged from memory. |
| Chunks went through the log, and were then written again as a snapshot. | They go straight into the snapshot. |
| MMEs came home when the agent listened, and each attach then took three crossings. This was the 10%. | The agent listens when its site has caught up. |

## A state that is in no log

A snapshot that is put back in time used to be harmless, since the log held the transfer. Now later entries could be replayed onto the older state, whose uncommitted tail the transfer had replaced. The record `Continues` names the entry
that they build on. It is written at the installation, and at each start, because a crash can fall between the snapshot and the record.

The state is saved *before* it is installed. A lane follows the epoch in the state, so serving from a state that a crash could take away would repeat SQNs. While it waits for the disk, the follower keeps confirming the last
chunk. Otherwise a slow disk would make the owner give up, trim its log, and start again for ever.

## The pace

A fixed window that is large enough for 100 MB/s would fill a narrow link's queue, in front of the entries. So the window follows the delay.

| Rule | Transfer |
|---|---|
| Shrink for each late confirmation; two chunks a turn | 160 MB/s a node, at 10 million. The ends' own pauses may have looked like a queue. |
| Shrink only if a whole window was late | 230 MB/s: 21.5 s |
| The same, with eight chunks after a long turn, and a sync every 4 MiB at the receiver | 430 MB/s: 11.3 s |

These are single runs on a host whose speed varied, and the last row changed several things. In it the window stayed at 128, and a partition took 0.18 s to send and 0.85 s to get its turn on the receiver's disk thread, which is now the limit.

## Results

Seconds until site a served all of 40 million, one run each.

| | Away for seconds | Away for a minute |
|---|---|---|
| 0.6.0 | | 116.7 |
| Bulk pages, a shorter log, states straight to snapshots | 18.8 | 36.9 |
| Rows fetched together, and the last row above | 18.6 | 25.2 |

The first 18.8 had rows of 168 bytes and a log of imports, and the others rows of 144. So fetching together shows no gain that the host's noise does not hide. In the profile, the node got only three quarters of its cores' time.

## When the agent opens

| Option | Verdict |
|---|---|
| At once | A third of all attaches are late for as long as the catch-up lasts. |
| Accept, and answer 3004 or send a DPR | Not every MME tries elsewhere, and one that does has already waited. |
| Leave connections in the backlog | A request could be older there than the agent knows, and straggler rules rest on that. |
| **Listen later** | Chosen. To a peer it is a slower start. One with no other way waits for the catch-up, which is why that must make progress, and has a minute. |

## Not built

- **Sending only what changed.** Ten minutes of the storm touch two thirds of the rows, and no row says when its keys last changed.
- **Packing pages.** On paper it saved a third of the bytes, for as much CPU as it spared. The rows were packed in memory instead.
- **Tables in shared memory**, which would outlive a process. It would not help a reboot or an upgrade, the usual reasons for a start.
- **Compiled code kept from the last run.** Java 25 cannot.

## A restart of 17 s

A restart under the storm took 16.8 s, where an earlier commit had taken 10.8 on another host. On a quiet host, two more runs took 17.6 and 17.5 s: 14 until the disk was read, 2.7 to link and catch up, and 0.7 for the lab to notice. The log had 3.2 to 3.4 GB.

To trace it without three such sites, we linked the files of one shard with 10 million subscribers into all four folders of a node, and started that alone on four cores of a crowded machine. One profile, with 2.7 GB of the storm's log, had:

| Step | CPU s |
|---|---|
| Replay the log, of which applying its entries is 15 | 21 |
| The compilers, for 9,400 compilations, none of which stands out | 14.5 |
| Load the snapshots: indexes 4, reading and decrypting 3, first touches 2.5 | 11.5 |
| The warm-up's own threads | 3 |
| The main thread | 2 |

All four cores are busy throughout, so only less work helps. First touches took up to 20 s more where the host had to supply the memory.

Wrong guesses:

- **An import replays more slowly.** Both kinds of log cost 8 CPU seconds a GB. But an import's log was twice as long as it should be: a checkpoint writes one chunk in a turn, and an import's turns are long.
- **OpenSSL would decrypt sooner.** On one core, the JDK's AES-GCM waits for seconds behind other compilations. On four it hardly does, and Debian's OpenSSL 3.0 managed only 1.8 GB/s.

We did not run the earlier commit again, so its 10.8 s are still unexplained.

| Change | By itself |
|---|---|
| The log is a fifth of the state and not a third, and an import hurries the checkpoints as soon as it is longer | 479 MB a shard after an import, from 1,070. The import took 124 s both times. By arithmetic, the storm's is 470 MB, from 680. |
| A replay applies entries after 16 KiB a partition, not after each batch | 17.9 CPU s for the same log, from 21.3 |
| An index fetches its slots in a loop of their own | 2.3 CPU s, from 4.1 |
| No streams in the check of a new subscriber's profile | They were 4.6 CPU s of an import's replay. Not timed afterwards. |

The middle rows compare single profiles, in which unchanged code was also up to 30% faster. In three alternating pairs on one log, the two together took the user time from 46.9, 51.4 and 43.2 s to 46.4, 44.1 and 45.7, which shows little.
With all four, each build on the log of its own import, the disk was read after **11.6, 11.4 and 11.7 s, against 15.5, 16.9 and 15.1**, in alternating runs.

The price is two thirds more checkpoints at the peak, by arithmetic. Beyond the storm, [their limit](checkpoint-pace.md) is as it was.

**The goal of 10 s is out of reach on four cores.** With a log of only 215 MB in all, the quiet host still read until 9.3 s, and the catch-up comes after that. Without a warm-up, one start read until 12.2 s, where those around it took 16.8 to 18.5.
But that moves the compilers' work to when the MMEs come home. What is left is compiled code that outlives a process, or more cores.

## Who is late in a return

In those two runs 97.4 and 99.1% were on time. The late ones came in the second in which the catch-up began (25 and 12%), the two after it, and the fourth second of the start (15 and 2%). Hardly any came once the MMEs were home.

Each owner sends its whole window at once, which is about 115 MB in all. A healthy node's compiled code for a full socket is thrown away just then, and the lab's one proxy carries that burst beside the healthy sites' traffic.
`experiments/catch-up/quarter-window.patch`, on commit 7a4032d1, sends committed entries a quarter of a window at a time. It has not been run at full size, so it is not in the product.

After 45 s away, a site needed whole states. It served after 27.7 s, with 78% on time. The AIR p99 was 7 ms and the ULR p99 168, so the healthy nodes' threads were not what held them up. The lab's sites share one disk and that proxy, and we have not told those apart.
