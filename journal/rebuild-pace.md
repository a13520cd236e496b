# The pace of a rebuild

## Problem

While site a rebuilt in the storm, AIRs at the other sites had a p99 of 12 ms and a p99.9 of 35, against goals of 5 and 20. We
blamed the shards, which send partitions on the thread that serves their AIRs. That was mostly wrong.

Unless it says otherwise, each row below is one run of this, with 40 million subscribers, 4 shards and 3 agent threads:

```sh
bin/hss bench --dir /tmp/lab --scale 3 --warm-up 15s --kill-after 10s --duration 15s --return --empty-disk
```

The lab had 24 of 32 AMD EPYC vCPUs, and other work had the rest. The host's speed varied widely, so each row also gives the p99 of the
same run before the rebuild, with three sites and with two. Waits are those of AIRs at the worse of sites b and c, in ms.

## The profile

We timed every turn of every thread, took 10 s of JFR at a sending node, and traced the kernel's context switches.

- **Sending is cheap.** Of 1,159 samples of the sending shards, 12 were in `Transfer`, 6 in copying pages before a write, and 18
  in flushing all links, TLS included. A shard's CPU rose from about 45% to 52%. The longest tick of a second went from about 1 ms to 2.
- **The long turns were not work.** Those over 2 ms ran for only 40% of their length, and the generator had more of them than
  the shards. A shard's long turn was preempted about 35 times, though a quarter of the cores were idle. Nine tenths of that wait
  began with the lab's WAN proxy, which had real-time priority and wakes every 0.1 ms. A rebuild gives it more to carry: the
  partitions, and all requests of site a's MMEs.
- **The first 8 s come before any transfer.** The compilers and warm-ups of site a's two processes took 6.5 cores from the same pool.
- **The receiver has long turns of its own**: about 96 a second of over 5 ms, or 25 at a quarter of the rate. That is about one for
  each 2 MiB that it stores, so we take them for first touches of huge pages. They are not on the path of AIRs at other sites.

## The lab's share

| The same servers, and | Three sites, p99 | Two, p99 | Rebuild, p99 / p99.9 | Serves after, s |
|---|---|---|---|---|
| A real-time proxy | 12.7 | 5.7 | 24.4 / 51 | 43 |
| The same, with shorter phases, while profiling | 7.3 | 7.2 | 14.7 / 33 | 42 |
| A real-time proxy on two cores of its own | 3.5 | 3.4 | 6.0 / 10.2 | 42 |
| **A proxy at ordinary priority** | 3.5 | 3.6 | 6.3 / 10.8 | 42 |
| The same, with site a at idle priority | 5.1 | 4.0 | 7.9 / 13.5 | 42 |
| A real-time proxy on two cores, and site a on five others | 4.1 | 4.6 | 4.9 / 8.4 | 42 |
| `experiments/rebuild-pace/apart`, four runs while the host was slow | 8.8 | 13.2 | 7.0 / 10.9 | 47 |
| | 6.3 | 8.7 | 10.1 / 17.5 | 53 |
| | 8.4 | 14.5 | 12.9 / 22.8 | 51 |
| | 8.1 | 8.6 | 9.7 / 15.6 | 50 |

The proxy now has ordinary priority. Where site a has its own cores, as in any deployment, a rebuild costs the others about as much
as that site's absence: from 6.2 ms less to 1.4 more. Idle priority was meant to imitate that, and did not help.

In the second run of `apart`, 1,587 AIRs at site a got 4181, and 8 ULRs failed. Its five cores were too few on the slow host: its
AIRs' median was 19 ms. We did not trace them. No other run lost an AIR in the rebuild, and none broke a promise.

## Pacing

A shard sends four partitions at once. Each has 8 chunks under way, which is about 6 MB/s at a round trip of 60 ms. A slower transfer
would risk the entries behind it outgrowing the log, so we sent fewer at once instead. The proxy has ordinary priority here.

| At once | Three sites, p99 | Two, p99 | Rebuild, p99 / p99.9 | Serves after, s |
|---|---|---|---|---|
| 2 | 3.9 | 3.5 | 5.8 / 10.6 | 70 |
| 1 | 4.9 | 4.9 | 5.8 / 10.0 | 130 |
| 1, with a real-time proxy on two cores, and site a on five others | 4.9 | 5.9 | 5.1 / 9.0 | 129 |

We then built it so that only a busy shard drops to one, and ran the two alternately:

| | Three sites, p99 | Rebuild, p99 | Rebuild, p99.9 | Serves after, s |
|---|---|---|---|---|
| **Always four** | 4.7, 5.8, 9.6 | 8.4, 8.7, 17.5 | 13.8, 14.4, 29.7 | 42, 44, 45 |
| One while busy | 4.5, 4.4, 12.6 | 7.3, 7.0, 16.5 | 13.6, 11.6, 34.6 | 130, 130, 133 |

## Choice

Four stay, and the servers are unchanged. Pacing gains 1 to 2 ms where the sites share cores, without reaching 5 ms, and nothing that
we could see where they do not. It triples the time for which partitions have two copies, and for which site a's MMEs pay a round trip
for their AIRs. It is kept in `experiments/rebuild-pace/`. Smaller slices and a sending thread were not built, since the profile
leaves them little to gain.

## What limits it now

The waits are limited by the lab: 32 threads that are each half busy share 24 cores, and site a's start adds to them. The rebuild's
length is limited by the window of chunks, not by CPU. An idle cluster took 43 s too.

Not measured: a rebuild at ten times the peak, which these cores cannot carry, and a return after a long absence, which uses the
same transfers.

Transfers have since been rebuilt: see [a node's restart, and a site's return](return.md).

## Fifty million in 20 s

We meant to add sources. But each partition comes from its owner, so both other sites already send, from all their shards. The limit was each sender's fixed pace: a partition of 58 MB arrived every 0.6 s from each.

A sender with under 40,000 calls a second now leaves 0.2 ms between chunks, and not 0.5, with a window of 320 chunks. The rule that backs off from a queue is unchanged.

| An empty disk, no load, one run each | From the end of the warm-up until it serves, s | Rate between the first and last partition, MB/s |
|---|---|---|
| 10 million on one shard, before | 9.0 | 195 |
| The same, after | 6.1 | 365 |
| 40 million on four shards and four cores, after | 7.5 | 1,020 |

The first two shared crowded cores. In the third the node served 13.7 s after its start, which by arithmetic is 15.2 s for 50 million. We had no room for a lab of that size.
Its shards took 11.9 CPU seconds, a third of that for the tables, and the threads that write took 4.4. With the compilers that is over three of its four cores, and the disk gave `dd` 0.9 to 1.5 GB a second. So a faster sender would gain nothing.

An empty node could copy while it warms up, which would save up to 5 s. We left that, since a node that joins a site would then serve its first partitions on crowded cores.
