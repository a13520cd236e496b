# The main job's time, beside its limit

The job: 40 million subscribers, 200 MMEs, a site dead, and one node of 4 shards on 4 cores at each other site. A table is added after each big change.

```sh
bin/hss lab up --dir /tmp/lab --subscribers 40000000 --shards 4 && bin/hss lab down --dir /tmp/lab
find /tmp/lab -name cluster.yaml | xargs sed -i 's/suspendAfterSeconds: 60/suspendAfterSeconds: 10/'
bin/hss bench --dir /tmp/lab --cores-per-site 4 --kill-after 0 --racing-percent 0 --scale 6 --then 8,10,12 --warm-up 24s --duration 20s --sweep 500
```

## The limit

| | Least | How it is counted |
|---|---|---|
| CPU for a request, both sites together | 1.8 µs | Vectors 0.47, sockets that are each served every 4 ms 0.40, parsing and encoding 0.40, rows 0.10, one log a node and the trunk 0.25, checkpoints 0.14. Each was timed alone or in a prototype, on an AMD EPYC (Zen 3). |
| The rate that 8 cores carry | 47 times the peak | 8 cores / 1.8 µs / 95,000 |
| An attach | 61 ms | One round trip of 60 ms, and two flushes of 0.4 ms. A ULR cannot be on two sites' disks sooner. |

## Before the flat path: cfb3f76f

One run, on a virtual machine with 32 vCPUs of an Intel Xeon (Emerald Rapids, 2.1 GHz). Builds ran on 8 other vCPUs. Nothing was stolen at these three rates, and the generator wrote at most 1.4 ms late at p99. The step at 6 times is void: the host stole 37% in it, and 93% in the warm-up.

| | The limit | 8 times | 10 times | 12 times |
|---|---|---|---|---|
| CPU for a request, µs | 1.8 | 10.1 | 8.3 | 7.2 |
| Attaches on time, % | 100 | 88.8 | 64.2 | 19.0 |
| The typical attach, ms | 61 | 79 | 92 | 137 |
| The slowest 1% of attaches, ms | 61 | 173 | 680 | 2,589 |
| AIR, typical / slowest 1%, ms | 0.1 | 3.4 / 65 | 7.5 / 578 | 29 / 2,507 |
| ULR | 61 | 75 / 116 | 83 / 127 | 101 / 153 |
| SRR | 60 | 75 / 163 | 85 / 334 | 118 / 942 |
| Failed requests | 0 | 0 | 0 | 440,012 |

So the nodes saturate at 4 times the limit's cost, and are on time only at over 5.6 times it.

The cores' time at 8 times, from async-profiler with kernel stacks and the scheduler's run times, over 15 s. The profiler ran during that step, and adds to its waits.

| | Share of the 8 cores | µs a request |
|---|---|---|
| Computing on the shards' threads | 73% | 7.7 |
| Sending and receiving, in the kernel | 14% | 1.5 |
| Polling and wake-ups | 3% | 0.3 |
| The disk: encrypting, writing and syncing logs and snapshots | 6% | 0.7 |
| Collector, compiler and admin API | 1% | 0.1 |
| Idle | 3% | |

By layer, the computing is: the hop, rows, lanes and vectors 2.4 µs; the agent 2.0; the transport outside the kernel 1.6; applying and notices 1.0; Raft 0.5.

**Why the last were last.** No machine or thread was slower: the eight shards' samples lay within 5% of each other. Every core was full, so any hitch left a queue that took seconds to drain. The 2 s windows at 8 times had between 58 and 100% on time.
A shard waited for its own core 8% of the time. A log's thread waited for one twice as long as it ran, and every ULR waits for two of them.

The machines were busy, so the cure is to give each less to do. No method of ours takes over 0.3 µs, so that needs a new path and not a fix.

## A machine of its own

The development machine is full of builds and tests while the path is rebuilt, so it can time only sites of one or two cores. The question for one borrowed machine of 32 cores: at full size, which rate holds, and what ends it?

A second question for such a machine: with the flat path, when are 40 million phones back, and why are the last ones last?
A third: what feeds the collapse that one run in three had at 14 times the peak?
