# Starting quickly

## Problem

A node with 10,000 subscribers took 9.8 s to restart, with almost nothing to read, and `hss status` took 1.7 s. The goals are 3 s and 0.7 s. The time went to loading classes, and to a warm-up
that ran for 5 s and, being cold itself, played few of its attaches.

## Who makes the cache

Java 25 can keep loaded classes and method profiles from a training run. Such a cache suits one build of the JDK and one set of jars.

| Option | Verdict |
|---|---|
| Ship it in the archive | The host's JDK is not ours. |
| Each node records its own run | It is written only at a clean exit, and the node may not write to its program. A cache is code, so that should stay so. |
| In the background, at a first use | Half a minute of CPU that nobody asked for, perhaps beside a serving node, and in every fresh checkout. |
| **`hss prepare`, at the installation** | Chosen. Builds and tests pay nothing, and a host without it is only slower. |

The file's name is a checksum of the inode, size and change time of every jar, the JVM and the launcher, so we do not depend on the JVM's own checks. The JVM verifies the file's CRC.
A real cache with 64 KiB overwritten, a truncated one, and starts with ZGC, G1, a 40 GB heap, other object headers or the flight recorder all started normally.

We began with one cache for everything. But the JVM loads all of a cache's classes before `main`, 9,700 of them, and `hss --version` only went from 0.85 to 0.73 s. Commands now have a smaller one.
The short ones also drop ZGC, which cannot use it, and the optimising compiler. Imports, backups and the lab's tools are as they were.

## The warm-up's length

A restarted node gets its whole share at once, so a large one keeps its 5 s, most of which pass while it reads its disk. Load follows subscribers, so a node that has read its disk stops after 0.1 ms for each of them.
One with none may be about to copy millions, and keeps the 5 s. At 10,000 subscribers the second was spent before the first scratch attach, on certificates and TLS.
So a node now gives its disk half a second, and skips a warm-up of under 1.5 s. On six cores, its restart went from 2.9, 3.5 and 3.3 s to 2.6, 2.4 and 2.4 s, though not in alternating runs. A node that reads for longer begins its warm-up that half second later.

## Results

Old and new ran alternately. All three sites shared two cores, on a machine with a load average of 50.

| Seconds | Before | With the caches |
|---|---|---|
| Restart with 10,000 subscribers, until it listens | 9.7, 9.2, 9.2 | 3.9, 4.0, 3.5 |
| `hss status`, 2 s after that | 2.3, 3.5, 3.3 | 1.6, 1.1, 1.3 |
| `hss --version` | 0.96, 1.01, 1.02 | 0.70, 0.67, 0.66 |

With 256 partitions and busier neighbours, the cache alone took a restart from 12.8 to 9.5 s, and the shorter warm-up to 7.0 s. Touching the heap's 1,200 MiB took 0.06 to 1.4 s, as the host had the pages or not.
