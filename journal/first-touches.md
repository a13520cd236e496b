# Memory that is first touched in a pause

## Problem

At the start of an overload, a node paused for 100 to 300 ms in a young collection. Two such pauses in a row [cost a comeback its first round](bugs/long-turns-starve-the-log.md).

Of one pause's 0.40 CPU seconds, 0.36 were the kernel's. It promoted 135 MB into memory that the process had never used. That takes 2.7 ms a MB on a virtual machine whose host backs its pages only when they are touched.
Where the pages were backed, 170 MB took 27 ms. What is promoted then is buffers that grow once: a connection's answers, the links' batches, slots and tickets.

## Options

| Option | Result | Verdict |
|---|---|---|
| Touch the first 900 MiB at the start | Two pauses took 28 and 18 ms, and 177 and 115 at the other site, in one run with two shards. But the JVM then also touches each later extension, on one thread. At full size those pauses took 370 to 490 ms, which can lose the quorum. | Landed, and undone |
| Touch all 2.4 GiB that the heap can reach | It would add about 45 bytes a subscriber, and over a second to each start. | Not built |
| A thread that touches pages ahead of the old generation | It needs the heap's addresses, which Java does not give. | Not built |
| **Write a connection's answers once they reach 240 KiB** | These arrays were a quarter of all that a node allocated as an overload began. They are now 23 MB of the 280 that were alive in a sample. One `send` takes no more anyway. | Kept |

A node that runs for days is nearly always extending its old generation, so the first option would have helped only a young process, such as a benchmark's.

## What is left

An overload's start still promotes 300 to 450 MB at a node of four shards, in pauses of up to 0.3 s on such a machine. The largest parts are the log's batches and their sealed copies, and the batches of the links within the process.
