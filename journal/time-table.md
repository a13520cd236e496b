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

## Machines of their own

The development machine was full of builds and tests while the path was rebuilt, so it could time only sites of one or two cores. We borrowed one machine of 32 cores four times, each for one question:

| Question | Commit | Answer |
|---|---|---|
| Halfway, which rate holds at full size, and what ends it? | 5c7f2f5a | 98% on time at 8 times, and 90% at 12, for 6.8 µs. The prototype had 100.00% at 16 times on that machine, with an attach p99 of 81 ms. |
| The same, after direct I/O | 8941e131 | Void: the host stole 20%, and the disk filled during the load. |
| When are 40 million phones back, and why are the last ones last? | d71ad5b0 | [Below](#the-comeback) |
| What feeds the collapse at 14 times? | 3b8b1ac1 | Not reproduced. That host was already full at 8 times. |

A lab of 40 million takes 24 GB of disk, and up to 10 more under load. On a small disk, load it in `/dev/shm` and move the two live sites' folders to the disk.

## After the flat path: d71ad5b0

Three runs on 32 vCPUs of an AMD EPYC, alternating with 0.8.1. [The next section](#beside-081) has both. This is another processor than above, so compare only with those runs.

| | The limit | 8 times | 10 times | 12 times | 14 times |
|---|---|---|---|---|---|
| CPU for a request, µs | 1.8 | 9.4 to 9.8 | 7.9 to 8.2 | 6.7 to 6.8 | 5.9, 6.0, and 10.3 in the collapse |
| Attaches on time, % | 100 | 99.0 to 99.7 | 73 to 98 | 62 to 88 | 1 to 32 |
| The typical attach, ms | 61 | 73 to 76 | 77 to 92 | 84 to 93 | 116 to 758 |
| The slowest 1% of attaches, ms | 61 | 90 to 100 | 112 to 647 | 139 to 440 | 1,876 to 5,210 |

At 12 times, in the first two runs, the cores computed for 68 to 69% of the time, sent and received for 19 to 20, worked for the disk for 7 to 8, and were idle for 3 to 4.
So the nodes now saturate at 3.3 times the limit's cost. That is about 14 times the peak, where 0.8.1 saturated at 10 to 11.

**Why the last were last.** Every core is still full. The busiest shard ran for 88 to 90% of the time and the least busy for 85 to 87, so no thread was much slower. A hitch leaves a queue, and nothing has the slack to drain it.

### Beside 0.8.1

```sh
bin/hss bench --dir /tmp/lab --cores-per-site 4 --kill-after 0 --racing-percent 0 --scale 6 --then 8,10,12,14 --warm-up 24s --duration 10s --sweep 100
# For 0.8.1, make the lab with its own bin/hss, and give that to bench as --launcher.
```

On an AMD EPYC, eight times the peak was on time in three short runs, and no request failed up to twelve times.

The two releases ran alternately under the same generator. Each cell lists the runs in order, and a dash means that the run had already fallen too far behind.

| Times the peak | Release | % on time (goal 99) | Attach p99, ms | Failed requests | CPU for a request, µs |
|---|---|---|---|---|---|
| 6 | 0.9.0 | **97.2, 97.7**, 99.5 | 116, 135, 87 | 0, 0, 0 | 12.4, 12.8, 12.6 |
| | 0.8.1 | 96, 74, 91 | 122, 295, 518 | 0, 0, 0 | 13.8, 13.8, 13.8 |
| 8 | 0.9.0 | 99.5, 99.7, 99.0 | 90, 91, 100 | 0, 0, 0 | 9.4, 9.6, 9.8 |
| | 0.8.1 | 81, 19, 73 | 202, 1,434, 1,491 | 0, 971, 0 | 10.4, 10.4, 10.3 |
| 10 | 0.9.0 | **98, 95, 73** | 113, 112, 647 | 0, 0, 0 | 7.9, 7.9, 8.2 |
| | 0.8.1 | 27, –, 42 | 2,261, –, 2,572 | 97,807, –, 67,349 | 8.4, –, 8.4 |
| 12 | 0.9.0 | **88, 62, 66** | 139, 440, 307 | 0, 0, 0 | 6.8, 6.7, 6.8 |
| | 0.8.1 | –, –, 2 | –, –, 2,621 | –, –, 831,973 | –, –, 7.7 |
| 14 | 0.9.0 | **1, 32, 25** | 5,210, 1,876, 2,523 | **5,068,746**, 0, **176,793** | 10.3, 5.9, 6.0 |

A thread nearly fills its core at any of these rates, so the CPU time shows a request's cost only at the highest. The first run at 14 times collapsed to half the offered rate.
The host stole 2.8% in 0.8.1's second run at 6 times, and otherwise 0.3% at most. The generator wrote at most 3.5 ms late at p99, except in 0.8.1's third run at 10 times, where it was 12 ms.

Hosts differ much. On another of this kind, which stole 4 to 5%, one run of a slightly later commit had 63% on time at 8 times, and failed a quarter of the requests at 12.

### Ten minutes at 16 times: 3b8b1ac1

One run on the Intel machine of the first table, with nothing else running. The EPYC's figures had led us to expect 12 times at best. But 12 had 100.00% on time here for a minute, so we stopped that run and offered 16.

| | The limit | 16 times |
|---|---|---|
| CPU for a request, µs | 1.8 | 4.8, with 8 to 10% of the cores idle |
| Attaches on time, % | 100 | 96.9 |
| The typical attach and the slowest 1%, ms | 61 | 74 and 132 |
| Failed, of 912 million requests | 0 | 0 |

The cores computed for 70 to 72% of the time, sent and received for 15 to 16, and worked for the disk for 4. Collections stopped each node for 0.2 s in all. For 100 requests, 1.9 calls, notices and log messages left the flat path.

**The last were at one site.** The AIRs' p99 was 145 ms at b and 12 ms at c. Node b has 51% of the traffic, and its busiest shard ran for 90% of the time, against 84 to 88 at c. So we suspect one full thread, from which nothing moves a connection.
All but a few of the late windows lay between 115 and 337 s of the run. We have not traced what ended then; the log grows to its limit in about that time, and a fresh lab's absent phones have registered.

### What stands in the way

| | µs a request | Measured by |
|---|---|---|
| The agent | 1.8 | A profile at 10 times, halfway (5c7f2f5a). One at the end was of an overloaded node, and had about the same shares, except the disk's. |
| Hop, rows, lanes and vectors | 2.1 | The same |
| Sockets and trunks, three quarters of it in the kernel | 2.0 | The same. Longer rounds of slices save CPU, and [lose attaches](flat-sockets.md). |
| Applying and notices | 0.7 | The same |
| Raft | 0.5 | The same |
| The disk's threads | 1.1 then, 0.5 now | The scheduler's run times |

- **The small rig flattered us.** The agent costs 0.9 µs on one Intel core with 300 MB of third-level cache, and twice that at full size on the EPYC. We had guessed that the rig's gains would carry over.
- **The last borrowed host backs its guest with small pages.** `experiments/shard-cost/Pages.java` gave 22 to 28 ns for cached lines that lie a page apart, against 6 to 7 for close ones, and 330 to 400 ns for a lone miss. So there, each object that a request touches can cost a page walk. The prototype touches few, and was fast on such a machine.
- **Each layer went flat by itself, and kept the bytes and objects between the layers.** That let six changes go ahead at once, and kept every rule. But a ULR still touches [about 50 cache lines](flat-state.md), and no method of ours takes much over 0.1 µs. Closing the gap to the prototype needs fewer layers, tuned on a host with small pages.
- **The compiler's own limits for inlining** lowered the computing at 10 and 12 times by 2 to 5 points of the cores, in the two quiet pairs of three, with no clear gain in attaches on time. Ours [guard against overload](slow-nodes.md), so they stay. Those runs saturated at 12 to 16 times, as the host changed.

### The collapse

In one run at 14 times, the nodes served 660,000 of 1,330,000 requests a second. The collector took 7 to 8% of the cores, the compiler 5 to 7%, and 15% were idle. Nothing was stolen. The logs are lost.

A lead, from the last borrowed machine: in an overload, both nodes paused for 129 to 144 ms in a young collection, with 50 to 90 MB surviving. Followers replace an owner after 120 ms of silence. So a pause may start takeovers, which send calls off the flat path, which makes more garbage. We had not shown that, and [it was wrong](late-refusals.md#the-collapse).

### The comeback

| Phones attached, s after the outage's end | The least | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| 40 million | 43, at the rate of the best second | 35 | 770 | 782 | 783 |

Over the whole run, the cores computed for 61 to 62% of the time, sent and received for 11, worked for the disk for 8, and were idle for 17 to 19, partly while the phones rested.

The last were last because they waited for their own timers: 8.1 million phones failed five times, and rested for 720 s. Of the last tenth, 75% had last failed at the AIR, and 25% at the ULR.
The first round lacked those 8.1 million. Of the 46 million attaches that got vectors, 6 million then failed at the ULR, with 15.7 million answers of 3004 and a million tries with no connection. The nodes also paused for 1.3 and 1.9 s in all. So the work that was thrown away is the first thing to win back. The generator was 0.6 s late at p99, which may have caused some of it.

## The comeback, with refusals held back: d5b031a8

On the Intel machine, whose other 16 vCPUs were busy. Every phone had been registered, and 94% of the ULRs caused a CLR. [The changes](late-refusals.md) have a page of their own.

| Phones attached, s after the outage's end | The least | Half | 90% | 99% | The last |
|---|---|---|---|---|---|
| Before, at 249fdd2f | 37 | 26 | 48 | 767 | 770 |
| Held for up to 2.4 s | 38 | 22 | 41 | 46 | 46 |
| Held for up to 1.8 s, as now (904c9656) | 37 | 24 | 43 | 53 | 56 |

The least is at the rate of the run's best second. The two runs did not alternate, and the path of a request got faster between them too.

The cores computed for 79% of the time, sent and received for 10, worked for the disk for 5, and were idle for 5. Collections stopped each node for 0.13 s in all. No ULR was refused, where 4.9 million had been.

The last tenth were last since they had been refused three times: they spent 30 s in their own timers, and 13 s before their first try or in requests. None needed a fifth try, so a round had about a quarter to spare.

Those two paragraphs are of the longer hold, which [outlasted some MMEs](late-refusals.md). With the shorter one the last phones needed their fifth try, after 40 s in their own timers, so nothing is to spare. Its generator wrote 0.3 s late at p99.

## Ten minutes at 16 times, with stand-ins: 904c9656

One run on 16 vCPUs of the Intel machine, while tests filled the other 16. Every phone was registered, so nearly every ULR caused a CLR. The run of 3b8b1ac1 had a new lab and the machine to itself, so the two rank nothing.

| | The limit | 16 times |
|---|---|---|
| CPU for a request, µs | 1.8 | 4.6, with 13% of the cores idle |
| Attaches on time, % | 100 | 97.6 |
| The typical attach and the slowest 1%, ms | 61 | 79 and 106 |
| AIR | 0.1 | 3.6 and 14 |
| ULR | 61 | 75 and 95 |
| Failed, of 912 million requests | 0 | 0 |

The cores computed for 67 to 68% of the time, sent and received for 14 to 15, and worked for the disk for 4. Shards waited for a core for 4%. Collections stopped each node for 0.3 s in all.

**No site or thread was last.** The AIRs' p99 was 14 ms at both sites, and all eight shards ran for 81 to 85% of the time. The late attaches lay in many short spells, and 24 windows of 2 s had under 90% on time.

**What stands in the way is now the wait, and not the capacity.** A ULR takes 15 ms beyond its round trip at the median, and an AIR 4, so half the slack is gone before any hitch. The threads keep 13% idle by [serving sockets in slices](flat-sockets.md) and [gathering batches](one-path.md).
Spending that idle time on shorter slices and batches has not been tried on this code. The generator read 8 ms late at p99, which may have made some attaches late too.

### On the EPYC

Three runs of 904c9656 alternated with three of 249fdd2f, each on a new lab, in steps of 15 s. The host stole unevenly, so **they do not rank the two**. A benchmark stops once most attaches are late.

| Attaches on time, % | Stolen, % | 8 times | 12 | 14 | 16 |
|---|---|---|---|---|---|
| 249fdd2f | Not known | Cut off by our time limit | | | |
| 904c9656 | 34 | 4 | | | |
| 249fdd2f | 0.4 to 15 | 85 | 70 | 15, with 588,000 failed | |
| 904c9656 | 0.1 at most | 99.5 | 98.8 | 73 | 50 |
| 249fdd2f | 3.5 to 11 | 83 | 1, with 570,000 failed | | |
| 904c9656 | 0.1 at most | 99.7 | 98.0 | 77 | 51 |

No request of 904c9656 failed. At 16 times one cost 5.1 µs.

## Ten minutes at 16 times, on a host whose speed swung: 3cedfa94b

One run on 16 vCPUs of the Intel machine, whose other 16 were idle. It has [the changes for late attaches](late-attaches.md). The generator wrote 97 ms late at p99, so **it ranks nothing**. Stolen time was 0.6%.

| | The limit | 16 times |
|---|---|---|
| CPU for a request, µs | 1.8 | 5.1, with 5% of the cores idle |
| Attaches on time, % | 100 | 51.1 |
| AIR, typical and slowest 1%, ms | 0.1 | 9.5 and 1,851 |
| ULR | 61 | 89 and 205 |
| SRR | 60 | 87 and 1,180 |
| Failed, of 912 million requests | 0 | 11.5 million AIRs, 2.0 million SRRs and 16 ULRs |

The cores computed for 77% of the time, sent and received for 12, and worked for the disk for 5. Shards waited for a core for 5%. Collections stopped each node for 0.3 s in all. No promise was broken.

**The last were last because the machine was slower then.** All eight shards ran for 88 to 91% of the time, and both sites had the same waits.
For the last 500 s, an idle vCPU hashed 320 KiB with SHA-512 twenty times a second. That fixed work took from 550 to 1,140 µs.

| The fixed work took, µs | Windows of 2 s | Attaches on time, %: median | Mean |
|---|---|---|---|
| Under 600 | 43 | 100.00 | 100.00 |
| 600 to 700 | 15 | 99.5 | 95.7 |
| 700 to 800 | 30 | 93.0 | 85.0 |
| 800 to 900 | 84 | 28.9 | 35.4 |
| More | 81 | 0.6 | 19.0 |

We take that for other tenants on the same physical cores, since our offered load was constant. Stolen time does not show it, so time such a loop beside any run that is to be compared.

**What stands in the way is the CPU for a request.** The goal is held while this host is at its quickest, and the nodes are full in its slow spells.
The comeback has no more margin. One run of 35798d5f9, beside builds, attached about 450,000 phones a second at 8.7 µs a request, and 14 million had to rest. Its generator wrote 1.7 s late, and no earlier commit ran beside it.

## Other shapes of 0.9.0

### Four nodes a site

```sh
bin/hss bench --subscribers 2000000 --nodes-per-site 4 --no-standbys --shards 1 --cores-per-site 4 --kill-after 0 --racing-percent 0 --scale 11 --then 12,13,14,15,16 --warm-up 30s --duration 5s
bin/hss bench --subscribers 500000 --partitions 24 --mmes 50 --shards 1 --cores-per-site 1 --kill-after 0 --racing-percent 0 --scale 3.5 --then 4,4.5,5,5.5 --warm-up 26s --duration 5s
```

Four nodes of one core carried **2.8 to 2.9** times what one did, where the goal is 3. This is one pair of runs on the Xeon, and no request failed.

| About this share on time | One node, times the peak | Four nodes | CPU for a request, µs |
|---|---|---|---|
| 97% | 5 | 14 | 3.6 and 5.2 |
| 77% | 5.5 | 16 | 3.7 and 4.8 |

### Eight cores a site

```sh
bin/hss bench --subscribers 6000000 --shards 4 --cores-per-site 4 --kill-after 0 --racing-percent 0 --scale 8 --then 10,12,14,16 --warm-up 20s --duration 5s --sweep 100
bin/hss bench --subscribers 6000000 --shards 8 --cores-per-site 8 --kill-after 0 --racing-percent 0 --scale 14.4 --then 18,21.6,25.2,28.8 --warm-up 20s --duration 5s --sweep 100
```

The goal is that eight cores carry 1.8 times what four do. One short pair of runs of commit 4b88583b on an AMD EPYC met it, and no request failed. Four cores did worse on this host than above.

| Times the peak, on 4 and 8 cores | % on time on 4 | On 8 |
|---|---|---|
| 8 and 14.4 | 75 | 98 |
| 10 and 18 | 62 | 95 |
| 12 and 21.6 | 20 | 97 |
| 28.8, which is 2.7 million requests a second | | 80 |

The host stole 7% at 14.4 times, and otherwise 3.2% at most. The generator wrote at most 8 ms late at p99.

## The release's runs

[The manual](../docs/performance.md) has the tables. These are their commits, and what it leaves out.

| Commit | Runs |
|---|---|
| a6a05366, on the EPYC | The three pairs beside 0.8.1, the storm of two minutes, the silent death, the IMS, the crashed host, and the first overload |
| 91b05ed7, on another EPYC | The comebacks, 8 to 16 times the peak, the second overload, the relay, the hung disk and provisioning |
| 91b05ed7, on the Xeon beside tests | The storm, the comeback of 790 s, and the pair with the baseline |
| 31b0653a, on the Xeon beside tests | The comeback of 777 s, the bars beside the storm, the backup, the restore and the import |
| 904c9656 | The comeback of 56 s, and the ten minutes with 97.6% |
| 4b88583b | 200 million subscribers, and eight cores a site |

- **We twice suspected a regression that a run beside 0.8.1 did not show.** On the crowded Xeon, the relay carried 100,000 to 169,000 of 600,000 in four runs, and 0.8.1 316,000 in the one between them. On the idle EPYC, ours carried more than 0.8.1. Three more pairs on the Xeon overlapped, so a small loss is not excluded. And 54% at five times the capacity looked bad beside 0.8.0's 80 to 108%, until 0.8.1 had 56% in the same command.
- **The comeback on the EPYC lacked only CPU.** The sites completed 516,000 and 476,000 attaches a second, at 6.3 and 7.5 µs a request, and 715,000 are needed. The first lab was new, so its ULRs cancelled almost nobody. In the second, no ULR failed, so no work was thrown away.
- **The first 2,000 bars a second beside the storm measured our client.** It opened a connection whenever none was free, and kept them all. Over 1% of its calls then waited for 246 s, which fits the agent's limit of 2,048 connections and two of its idle timeouts. All got 200. The client now keeps to 800.
- The barred subscribers were not attached, so no bar caused an IDR.

## The mix before and after 0.9.1

Each is one run on 26 vCPUs of an AMD EPYC (Zen 4), which stole 0.2% at most. They were two hours apart, and abfc3561b carried [probes](late-attaches.md#one-attach-through-every-queue-abfc3561b), so they rank nothing. [The manual](../docs/performance.md#highest-rate) has the alternating runs.

| | The limit | 34337ea0c, 10 times | 14 times | abfc3561b, 10 times | 14 times |
|---|---|---|---|---|---|
| CPU for a request, µs | 1.8 | 7.9 | 5.9 | 7.8 | 5.7 |
| Attaches on time, % | 100 | 99.4 | 43.8 | 96.9 | 97.4 |
| The typical attach and the slowest 1%, ms | 61 | 81, 97 | 102, 256 | 79, 111 | 85, 114 |
| AIR | 0.1 | 3.5, 11 | 9.3, 133 | 3.2, 16 | 4.9, 15 |
| ULR | 61 | 77, 90 | 93, 140 | 75, 99 | 79, 97 |
| The cores computed, % | | 60 | 71 | 57 | 65 |
| Sent and received | | 26 | 19 | 29 | 24 |
| Worked for the disk | | 7 | 8 | 6 | 7 |
| Were idle | | 6 | 2 | 7 | 4 |

**Why the last were last.** At 34337ea0c all shards ran within 1 to 4 points of each other, so none was last. Near capacity all turns lengthen together, and an attach meets [fourteen of them](late-attaches.md#one-attach-through-every-queue-abfc3561b).

Ten minutes at 12 times had 87.3% on time, with nothing stolen and 0.4 s of collections at a node. The late windows came in three spells of about a minute and some shorter ones. We take those for the host's speed, but ran no fixed loop beside it.
In its warm-up, 24,214 requests failed in one stall of under a second, which we did not trace.

**What stands in the way** is still the CPU time. A request computes for about 8% less than before, which moved the curve by one or two times the peak. Sixteen times on time needs about a quarter more.
The sockets take a quarter of the cores there, at about 8 µs for each send, and fewer sends make every attach wait longer.

## The comeback before and after 0.9.1

a6a05366 and abfc3561b ran alternately on a Zen 3 with nothing else. [The manual](../docs/performance.md#the-comeback) has the totals.

| Phones attached, s after the outage's end | The least | Half | 90% | 99% | The last | Computing, % | Sending | Disk | Idle |
|---|---|---|---|---|---|---|---|---|---|
| 0.9.0 | 44 | 31 | 52 | 772 | 773 | 67 | 14 | 7 | 10 |
| abfc3561b | 42 | 26 | 52 | 776 | 780 | 62 | 14 | 7 | 15 |
| 0.9.0 | 49 | 30 | 53 | 774 | 778 | 67 | 14 | 7 | 11 |
| abfc3561b | 42 | 29 | 52 | 57 | 58 | 71 | 16 | 7 | 4 |
| 0.9.0, with 15% stolen | 67 | 43 | 786 | 799 | 802 | 68 | 13 | 6 | 10 |
| abfc3561b | 45 | 28 | 56 | 775 | 779 | 62 | 13 | 6 | 16 |

The least is at the rate of the run's best second. Idle time includes the seconds before a second round.

**The last were last** because they failed five times. In abfc3561b's two slow runs there was CPU time enough, and [a spell of failing ULRs](bugs/long-turns-starve-the-log.md#what-is-left) wasted it. That now stands in the way, more than the cost.

The gain here, 5 to 17% in the best second, is far less than [the trials in one run](cost-of-the-comeback.md) had promised, which was about a quarter. Those ran on a crowded Zen 4, where 34337ea0c attached only 505,000 a second, and later commits 620,000 to 1,000,000.
