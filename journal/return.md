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
