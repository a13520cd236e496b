# Alarms for slow disks, slow links and files that differ

## Problem

Flushes of 20 ms at two sites made 97% of attaches late, and a link of 0.5 Mbit/s or 350 ms made 15 to 23% late. No alarm rose, since each looked for something that had stopped. Nothing noticed a host that a roll-out had missed.

## Choices

**The mean of each second, and of those the one that a third of the last 15 reached.** The shortest round trip, by which a [far site](probation.md#a-far-site) is judged, cannot see a queue. A median would miss a narrow link, whose queue drains whenever messages go round it. One pause fills at most a few seconds.

**A link needs every shard at both ends,** and neither figure counts from a thread that is late for half of the time, since its own delay is in both. We first drew that line at a tenth, where a node counts as slow. On crowded cores that hid all three faults.

**One site's slow disks raise nothing** while all three answer, since changes go round them. Beside a dead site they do.

**Files are compared by their parsed settings,** so a comment is no difference. A separate agent sends its fingerprint to its site's nodes, so that every agent can raise the alarm.

| How to know that a roll-out has stopped | Verdict |
|---|---|
| The file's time of change | A copy may keep it, from hours before the roll-out. |
| How long this agent has seen the difference | Each agent would have its own view, and only while somebody asks for its status. |
| **No node has taken a new file for ten minutes** | Chosen. A restart counts as a new file, so it hides the alarm for that long. |

## Bad settings

Mistakes in one of the settings for faults, such as a unit, a fraction or a misspelt name, already got a clear error. One pair did not: a long `roundTripMillis` with a short `suspendAfterSeconds`.
A node takes an absence of one call's time for harmless, so a site that is suspended sooner could use replaced keys. That pair is now refused.

## In the lab

One run with real processes, one node a site and 2% of the peak, on crowded cores. The status was read every 2 s. A preloaded library delayed the syncs, and a proxy shaped the link.

| Fault | Alarm | Rose after | Ended after |
|---|---|---|---|
| Syncs of 20 ms at one site | None, as meant | | |
| At two sites | `DISKS_SLOW` | 7 s | 13 s |
| A link of 0.5 Mbit/s | `LINK_SLOW` | 8 s | 13 s |
| A round trip of 350 ms | `LINK_SLOW` | 6 s | Not timed |
| One node restarted with another `rebuildAfterSeconds`, in a second run | `FILES_DIFFER` | 612 s | Not timed |
