# Restoring a machine's memory with its disk repeats SQNs

**Fixed** from the copy's first link to a node that has heard the original. A copy that is alone cannot know.

**Found by.** It was known from the design. It was not run on a virtual machine.

**Cause.** The counters and the witness are in memory, and come back with the image.

**Fix.** Each heartbeat between shards comes with the sender's age, and each new link opens with the last age that the other end remembers. A shard that is behind it disavows all witnesses of its process, which ends with status 6.
The next start takes the disks for damaged, and recovers.

| Measure of age | Verdict |
|---|---|
| Heartbeats sent, or a clock | A copy that runs alone for a while overtakes the original. |
| **Heartbeats received from that shard** | Chosen. The copy's links are dead, so the count stands still until the comparison. |
| **The disk's id and last batch** | Added for a process that has restarted since the image, before or after the restore. It is compared with the batch at which this run started. |

A shard sends no age on a link until it has had the other's memory. Otherwise a copy that is about to end would wipe out the evidence.
Recovering inside the process was dropped on paper: a replica never goes back to an earlier phase, and the agent in that process is as old as the shards.

**Cost.** About 27 bytes with each heartbeat, from level 7 on.

**What no fix can reach.** Take an image of a site that is cut off, and run it twice with the same AIRs. Each run must answer, and has no input that shows it the other.
If they differ by a clock or by hardware randomness, each still picks from the same SEQs below the ceiling, and two that each give the promised 200,000 vectors to one MME must meet within the 278,528.
The same holds for the moments before a running copy's first link, and if every other node has restarted since it last heard the original.
An earlier version of this note took that proof for the whole bug, though most copies are not alone.

**Tests.** `LineageTest` makes a running image from two shards with one seed and one past. `MemoryImageTest` puts a disk back with its witness in the simulator. A false alarm would fail any random run.
In a lab, a node whose folder and witness were put back ended 0.6 s after its warm-up, and recovered at its next start.
