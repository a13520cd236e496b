# A full disk

## Problem

A write that failed for lack of room ended the node, and with it the authentication of its partitions at that site, although the usual AIR needs no disk. The node could not start again either, since a start writes a segment and an epoch.

## Options

| Option | Verdict |
|---|---|
| Watch the free space | Another program fills a disk between two looks. |
| Repeat the write until there is room | It turns a full disk into a stalled one, which the node already survives. But a lane cannot open after a restart, so a split finds the site mute. Kept as the last resort. |
| One reserve file | Whatever filled the disk takes all of it as soon as it is deleted. |
| **32 files of 1 MiB, deleted one for each failed write** | Chosen. A rival gets only the rest of one. |

A write is repeated, and a sync never is: Linux may have dropped its pages.

While any piece is spent, the replicas act as if cut off, and write no checkpoint and no IND slot. AIRs go to another site while one serves. That costs a round trip, but a disk can stay full for days, and
a replica that takes no entries would go on authenticating a SIM that has been swapped.

Our first version failed the ULRs under way with 3002, since it refused everything at once. Now only new ones are turned away, and the agent repeats the others elsewhere.

## On a lab

One of two nodes at site a had a 600 MB tmpfs, which `cat /dev/zero` filled again every second. At 1,000 AIRs and 800 ULRs a second for 25 s, with no retries, no request failed, and the slowest ULR took 754 ms. One piece was spent.
A restart in a split spent a second, and the site answered every AIR. Within 6 s of getting room, the node had its reserve back and the three sites were equal.
