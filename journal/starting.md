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

## Forty million subscribers

The goals, on four cores, are 6 s after an orderly stop, 9 s after a crash, and 15 s after a long absence.

### The rig

One node read four copies of a real shard with 10 million subscribers, from memory, on four Xeon cores of its own. Each had 1.7 GB of snapshots, and 672 MB of log from an import and ULRs, which is twice the usual.
The host's speed varied by 40% within minutes, so only runs in one batch compare. CPU seconds, from one profile:

| Step | CPU s | Floor, by estimate |
|---|---|---|
| Snapshots: reading 1.3, decrypting 1.4, copying and first touches 1.7, indexes 1.8, counting names 1.0 | 7.4 | 5.5 |
| The log: applying 6.7, fetching rows 1.3, walking and storing records 1.9, reading and decrypting 1.1 | 11.2 | 3.5 at its usual length |
| The compilers: 2,800 methods optimised, and 7,800 compiled quickly | 10.8 | 4 to 5.8 without a warm-up |
| The warm-up's own threads | 2.3 | |

The first shard reads after 1.3 s: 0.5 for the JVM, and about 0.25 each for the command line, the configuration and TLS. Linking and catching up take 1 s at the end.
So the floor is 2.3 s plus a quarter of the CPU time: **5.6 s with no warm-up at all, and 7.8 s with it.** An orderly stop leaves the same files as a crash, so it starts no sooner.

### What the JVM does with its profiles

A third of the replay ran in quickly compiled code, although `hss prepare` had optimised those very methods. Java 25 optimises a trained method only once every class that its compilation met in training is initialised.
Until then it demands 250 times the usual number of calls. The training plays an overload, and a start does not, so classes such as `Request.HeldUp` held dozens of methods back. That also slowed a node that served.

| Change | By itself |
|---|---|
| **A start initialises the 900 classes that the training used**, in 0.09 s | The disk was read after 9.0 and 8.4 s, from 9.4 and 9.3. Under load, in a node's first 15 s, slow code took 1.3% of the shards' time, from 4.1. |
| **The training also reads a disk back** | The replay's loops need no profiling first. |
| **A loaded row's further waiting centres are read only if it has any** | Counting names takes 0.5 s, from 1.0. With the row above, three pairs of starts differed by less than their noise. |
| `Tier2ProfileDelayFactor=5` | 9.2 and 10.0 s, against 9.0 and 8.4. Slow code under load: 1.2%. |
| `SkipTier2IfPossible` | 10.8 and 9.1 s, and the warm-up gets a third as far at best |
| Two compiler threads, not three | 12.3 s, against 10.2 |
| No profiles, but the cache of classes | 9.2 and 7.8 s, and the warm-up gets a third as far |
| No warm-up | 8.3 s, against 10.2 |

### At full size

Under the storm, a node with 0.5 and 0.7 GB of log served after 7.4 s, both after a stop and after a crash. It had read its disk after 6.0 and 6.6 s, and its warm-up ended at 6.5, so each is now as much the limit as the other.
This host is quicker than the one that took 15 s, and we did not time the old code on it under load. Our changes account for about half a second.

We twice failed to time a long absence. With 96 partitions the owners keep 4.2 million entries, and not 1.6 as we had thought. So after 35 s they still had all that the node lacked, and it caught up in 1.5 s.

### Not built

| Option | Would save | Why not |
|---|---|---|
| A flatter replay | 0.1 s | It already fetches rows together, and applies entries by the code that serves. Only the walk over the records is its own. |
| Stored indexes | 0.4 s | 8% more bytes in every checkpoint, and to read |
| A log of a tenth of the state | 0.6 s | Twice the writes, all day |
| Checkpoints before an orderly stop | 1.3 s | The stop would write 6.7 GB beside the traffic. |
| Opening the disk before TLS is checked | 0.2 s | A wrong authority would be found only after the disk was changed. |
| Serving before the warm-up | 2 s | Other agents of the site would send a cold shard its whole share. |
| Tables that outlive the process | 2 to 3 s | The warm-up would then be the limit, at about 7 s. |

No single one reaches 6 s. That needs compiled code that outlives a process, which Java 25 cannot keep, or more cores.
