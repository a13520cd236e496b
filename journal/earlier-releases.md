# Figures of earlier releases

These runs have not been repeated on 0.9.0, or [newer ones](../docs/performance.md) have replaced them. The method is that page's, unless a section says otherwise.
The storm is of release 0.7.0. The sections after it ran before that release's last fixes.

## The storm

This is one run of 0.7.0, with 40 million subscribers and 3% more ULRs from racing phones. Other work ran on five of the machine's cores. No promise was broken. The waits are p50 / p99, in ms.

| Phase | AIR/s | ULR/s | AIR | ULR | SRR | Failed | On time |
|---|---|---|---|---|---|---|---|
| Peak | 60,065 | 25,046 | 0.8 / 4.8 | 66 / 74 | 64 / 72 | 0 | 100% |
| Site a dies | 60,345 | 25,165 | 2.0 / 35 | 75 / 249 | 73 / 255 | 57 | 76% |
| 4 million phones attach again | 109,943 | 74,943 | 1.6 / 16 | 68 / 102 | 67 / 101 | 65 | 97.5% |
| **Storm, for 4 minutes** | 179,973 | 75,005 | 2.5 / 13 | 71 / 93 | 69 / 92 | 0 | 98.9% |
| Site a returns | 180,052 | 75,019 | 2.9 / 49 | 73 / 194 | 71 / 200 | 0 | 85% |
| Three sites | 179,765 | 74,818 | 2.1 / 21 | 70 / 106 | 68 / 108 | 0 | 95% |

Registration resumed 0.25 s after the kill. Site a served all partitions 32 s after its start. A site's disk held 7.8 GiB at most during the hold.

## A flooding MME

```sh
bin/hss lab neighbours --subscribers 400000 --cores-per-site 2 --scale 0.5 --adversary flooding_mme --rounds 6 --interval 2s --warm-up 14s
```

One MME adds 50,000 requests a second to half the peak. The goal is that the others' AIR p99 rises by under 10%. Two runs of each release, side by side, do not show that it is met. No other MME's request failed.

| The others' AIR p99 | 0.7.0 | 0.6.0 |
|---|---|---|
| Calm, ms | 14.3, 14.5 | 73, 59 |
| In the flood, ms | 19.6, 17.6 | 53, 60 |
| Median change in a round, and its 95% interval | +24% (−19 to +75), +19% (−25 to +57) | −14% (−50 to +137), 0% (−43 to +78) |

The site has room for this flood, so it is served. [`maxRequestsPerSecond`](../docs/development/overload.md#the-rules) holds a peer to a rate.

## A slow disk

```sh
experiments/slow-disk/run bin/hss 280,2000 --shards 1
```

Site a's flushes take 280 ms for 4 s, and later 2 s, at 0.3 times the peak on one core a site. The goal is that no ULR waits over 0.5 s. A few in 200,000 miss it by far.

| ULRs in those 28 s | 0.7.0, two runs | 0.6.0, one run |
|---|---|---|
| p99, ms | 346, 313 | 721 |
| p99.9, ms | 516, 481 | 979 |
| Longest at the other sites, ms | 533, 528 | 1,745 |
| Longest at the slow site, ms | **3,228, 3,047** | 1,565 |
| Transmissions refused, and requests failed | 7 and 0, 5 and 1 | 1 and 0 |

A second run of 0.6.0 was spoiled by a generator that fell behind.

## A site's death

```sh
experiments/releases/site-death bin/hss /tmp/lab [--silently]        # 2 million subscribers, --shards 4
experiments/releases/site-death OLD/bin/hss /tmp/old [--silently]    # 0.6.0, --shards 2 --agent-threads 2
```

Site a dies at the peak, with racing phones. The releases ran alternately, and each cell lists the runs in order. They cover the 3 s after a kill, or the 6 s after a silent death, in which a's MMEs
time out and move 70,000 requests at once. **No AIR or SRR failed in any run,** at any site, and no promise was broken.

| | Goal | Kill, 0.6.0 | Kill, 0.7.0 | Silent, 0.6.0 | Silent, 0.7.0 |
|---|---|---|---|---|---|
| Registration resumes, s | 0.25 | 0.54, 0.53, 0.52 | 0.18, **0.30**, 0.05 | | |
| Attach p99 at the worse healthy site, ms | 300 | 581, 581, 585 | 235, 270, 142 | 487, 501 | **434, 505** |
| Attach p99 of those first sent to a, ms | | 778, 786, 766 | 385, 434, 288 | 3,375, 3,407 | 3,457, 3,538 |
| Failed ULRs, first sent to a healthy site | | 8, 10, 11 | 6, 6, 3 | 19, 20 | 11, 19 |
| Failed ULRs, first sent to a | | 76, 117, 91 | 54, 82, 37 | 750, 733 | 756, 759 |

- The silent death misses its goal while the moved requests drain, and has only two runs.
- The ULRs at healthy sites are [returns past a lost cancel](../docs/development/corner-cases.md#a-phone-that-returns-during-a-failure), which go on for 12 s. Those from a are [retransmissions](../docs/development/diameter.md#retransmissions).
  Most of the latter after a silent death are of racing phones, which had registered elsewhere meanwhile. More phones would have moved lately in a longer run.
- One kill at the storm's rate (`--scale 3`) had `oneIdCounter` set. Registration resumed in 0.27 s, with an attach p99 of 282 ms at the healthy sites. There 17 ULRs failed, and from a only 51 of racing phones.

## Bytes for a ULR and a subscriber

`experiments/ulr-bytes/run bin/hss LAB` offers 50,000 ULRs a second to a lab of a million subscribers, with two shards a site. Each release ran three times, alternately, on 16 cores.

| Bytes | Goal | 0.6.0 | 0.7.0 |
|---|---|---|---|
| Logged for a ULR, at three sites | 450 | 423 to 428 | 334 to 342 |
| Sent between sites for a ULR, with TLS | 400 | 560 to 579 | 332 to 340 |
| Tables, for a subscriber | | 182 | 158 |

Checkpoints are not counted: they write about three times as much as the log, where 0.6.0 wrote as much again. On a running cluster, divide `hss_shard_log_bytes_total` and `hss_shard_bytes_from_sites_total` by the ULRs.
The last row is `hss_shard_table_bytes` after `hss lab up --subscribers 1250000 --partitions 8`, whose partitions are as full as with 40 million.

## Real machines

This section and the next ran on separate virtual machines (AMD EPYC), on shared hosts, with 60 ms between sites and CUBIC. Processors differ by up to a factor of 2 between them, and speeds vary between runs.
Their network runs in software on their own cores, so each figure has a bare echo beside it. Their kernel crowds threads together, so each shard's and generator's thread was pinned to a core. Waits are those of the worst generator.

```sh
hss load --site A:3868 --site B:3868 --site C:3868 --subscribers 40000000 --parts 3 --part I --home I --mmes 54 --threads 2 \
  --air 60000 --ulr 25000 --srr 10000 --racing-percent 3 --pace-us 1000 --warm-up 60 --seconds 600
java experiments/echo/Echo.java B 9000 4 4000 2200 15
```

The storm ran for ten minutes with 40 million subscribers, on one 8-core machine a site, with a node of 4 shards. Three such clusters ran side by side, and no promise was broken. Waits are p50 / p99, in ms.

| | First cluster | Second | Third |
|---|---|---|---|
| A bare echo between sites, 4,000 packets a second | 62 / 85 | 62 / 78 | 62 / 77 |
| A bare echo from a separate generator's machine, 22,000 a second | 7 / 473 | 3 / 20 | 4 / 16 |
| **Site c is cut off silently.** Its MMEs are on that separate machine, and the others on their sites' own. | | | |
| On time (goal 99%) | **96.3%** | **82.2%** | **97.5%** |
| Attach | 80 / 172 | 91 / 178 | 81 / 122 |
| ULRs that failed in the 12 s after the cut, ordinary and racing | 1,815 and 1,211 | 15,415 and 2,103 | 567 and 1,592 |
| Requests that failed after that | 20 racing ULRs | 0 | 0 |
| **Site c is dead throughout,** and all 48 MMEs are on the sites' own machines. | | | |
| On time | **99.5%** | **93.2%** | **99.5%** |
| Attach | 70 / 96 | 74 / 148 | 71 / 96 |
| AIR | 3 / 15 | 3 / 39 | 2 / 13 |
| Requests that failed | 0 | 0 | 0 |

No AIR or SRR failed at the cut. [The journal](real-machines.md#the-storm-on-trunks) has what limited these runs.

### Power loss

Two 8-core machines a site carried the storm's rates, with 4 million subscribers and [the audit](../verify/audit/README.md) recording. A power loss dropped unflushed writes, and the node started 3 to 5 s later without its witness.
No operator acted. Neither the audit nor the load found a violation. Each cell is one run with agents inside the nodes, and one with separate agents.

| Fault | Serves all, after its start, s | AIRs that failed | ULRs that failed |
|---|---|---|---|
| Site c loses power, and stays away | | 0; 0 | 1,294; 1,142 |
| 70 s later, a node of b reboots | 10; 10 | 4,653; 4,992 | 448,443; 418,852 |
| A node of a returns with an empty disk | 13; 15 | 0; 0 | 490,665; 456,856 |
| A node of b returns with an old disk | 13; 16 | 0; 0 | 518,192; 519,262 |
| Sites a and b lose power together | 11; 11 | All, for 17 s | All |
| Site c returns, one node with its disk and one with none | 17; 14 | 0; 0 | 14; 0 |
| A node of a has been dead for 70 s, and its twin at b reboots | 11; 11 | 0; 435 | 452,579; 479,678 |

While a partition has one copy left, its ULRs are refused: that is half of them here. After a reboot, a node served 4 to 8 s after it had read its data, against a goal of 5.

With a disk held to 20 operations a second at one site, at half the peak, the longest ULR at the onset took 0.50 s. From 14 s in, a few took up to 1.6 s. None failed.

## Lossy links

The storm's rates ran between two sites of one 8-core machine, with a 1,500-byte MTU and 4 million subscribers, for 55 s at each loss. The third site was dead, so there was no other way. Loss is in each direction.
Each cell has three clusters. On the last, the host withheld one to two of a machine's cores. Without loss, a bare echo at the same 10,000 packets a second had a p50 of 59 ms and a p99 of 62.

| Loss | Attach p50, ms | Attach p99, ms | Failed attaches |
|---|---|---|---|
| None | 69, 71, 89 | 96, 93, 162 | 0, 0, 0 |
| 0.01% | 69, 73, 83 | 116, 119, 144 | 0, 0, 0 |
| 0.1% (goal: p99 within 200 ms, none failed) | 71, 76, 93 | 159, 177, **219** | 0, 0, 0 |
| 1% | 146, 147, 247 | 245, 256, 1,130 | 0, 0, **2,165** |
| 1%, and 20 ms of jitter | 203, 201, 226 | 303, 297, 371 | 0, 0, 0 |

In the first two clusters no partition changed its owner.

**Bandwidth.** The storm sends 70 Mbit/s each way between the two sites that are left, and 76 at 1% loss. Allow 100 Mbit/s between each pair of sites, or a third of that for each multiple of the peak.
A site that is catching up takes more.

## Before the last changes of 0.8.0

Commit 58b11004 held eight times the peak for ten minutes with 99.61% on time, an AIR p99 of 12 ms and no failed request, on a quiet host. A slightly earlier commit had 79% on another host that stole nothing.

| Times the peak, for 12 s, alternately | 58b11004, % on time | 0.7.0 |
|---|---|---|
| 6 | 99.9, 98.8, 99.4 | 67, 88, 84 |
| 8 | 97.8, 95.1, 98.0 | 43, 86, 86 |
| 10 | 91, 89, 61 | 76, 21, 43 |

## The highest rate of 0.8.0

```sh
bin/hss bench --dir /tmp/lab --cores-per-site 4 --kill-after 0 --racing-percent 0 --scale 8 --duration 10m --sweep 500
```

With a site dead, eight times the peak was on time in [three short runs](#beside-070), but **not in this release's one run of ten minutes: 92.7% were on time, and 385,434 requests failed,** which is 0.08%.
An [earlier commit](#before-the-last-changes-of-080) held that rate for ten minutes on another host, with 99.61% on time and no failure. The two did not run alternately, so we cannot tell whether the code or the host makes the difference.
No lower rate has run for ten minutes on this release. The goal of ten times is missed.

| Ten minutes at 760,000 requests a second | |
|---|---|
| Late attaches | Over 40% in the first 40 s, and mostly under 5% in the second half |
| AIR p50 / p99 | 3.9 / 126 ms |
| ULR p50 / p99 | 74 / 114 ms |
| A node's resident memory | 8,750 MiB at first, and 8,864 at the end. That is **232** bytes a subscriber, against a goal of 200. |
| A site's disk | 13.5 GiB at most, since a surge lengthens the log |
| Stolen CPU time; the generator's lateness at p99 | 0.1%, but up to 2% in the first 40 s; 1.0 ms |

That rate leaves no slack, so it needs a quiet host and warm nodes. Short runs of slightly earlier commits at that rate had 89% on time while the host stole 0.7% of the CPU time, and 45% while it stole 9%. At ten times, requests then failed.

### Beside 0.7.0

```sh
find /tmp/lab -name cluster.yaml | xargs sed -i 's/suspendAfterSeconds: 60/suspendAfterSeconds: 28/'
bin/hss bench --dir /tmp/lab --cores-per-site 4 --kill-after 0 --racing-percent 0 --scale 6 --then 8,10 --warm-up 20s --duration 12s --sweep 500
# For 0.7.0, make the lab with its own bin/hss, and give that to bench as --launcher.
```

The two ran alternately under the same generator, each with its default partitions: 256 for 0.7.0, and 96 for 0.8.0. Each cell lists the runs in order. The dead site's suspension falls into the first rate. No request failed.

| Times the peak | Release | % on time (goal 99) | AIR p99, ms | ULR p99, ms |
|---|---|---|---|---|
| 6 | 0.8.0 | 99.94, 99.15, **98.86** | 9, 11, 15 | 80, 81, 88 |
| | 0.7.0 | 87, 83, 91 | 82, 74, 46 | 188, 190, 152 |
| 8 | 0.8.0 | 99.92, 99.58, 99.42 | 12, 13, 15 | 83, 84, 87 |
| | 0.7.0 | 66, 72, 96 | 127, 140, 21 | 187, 258, 108 |
| 10 | 0.8.0 | **83, 89, 80** | 168, 72, 795 | 127, 110, 125 |
| | 0.7.0 | 21, 49, 54 | 1,556, 114, 43 | 218, 166, 140 |

The host stole 2.4% at the first rate of 0.7.0's second run, and otherwise 0.4% at most. The generator wrote 0.8 to 1.4 ms late at p99. A node of 0.7.0 held 208 bytes a subscriber, and one of 0.8.0 219 to 222.

## The comeback of 0.8.0

```sh
bin/hss lab comeback --cores-per-site 1 --subscribers 3000000 --warm-up 12s --scale 2 --capacity 110000 --limit 60s
```

Three million phones attach within 10 s, with a site dead, on the same machine. The two versions ran alternately.

| | 0.8.0 | 0.7.0 |
|---|---|---|
| The least that the best second allows, s | 19, 23, 22 | 22 or more |
| The last phone attached after, s | 31, 39, 30 | 768; twice, a fifth or more were still away after 13 minutes |
| Waits of 12 minutes | 0, 0, 0 | 207,000, 831,000, 1,011,000 |

With 40 million phones and 4 cores a site, two runs each needed a third round, and the one that was played to its end took **1,532 s**. Their hosts stole 16 and 41% of the CPU time, and the generator fell behind.
In the second, the sites could attach 367,000 phones a second, and attached 245,000 beside the refusals. By calculation, two rounds (13 minutes) need a capacity of 500,000, and [one round](../docs/development/overload.md#when-every-phone-comes-back) about 900,000.

## The manual's figures of 0.8.0

These ran on a virtual machine with 32 AMD EPYC vCPUs, unless they say otherwise.

### The storm of 0.8.0

```sh
bin/hss lab storm --dir /tmp/lab --cores-per-site 4 --duration 4m --step 8s
```

This is one run, with up to 3% more ULRs from racing phones. The storm meets its goals of 99.9% on time and an AIR p99 of 5 ms. The waits are p50 / p99, in ms.

| Phase | AIR/s | ULR/s | AIR | ULR | SRR | Failed | On time |
|---|---|---|---|---|---|---|---|
| Peak | 59,908 | 24,987 | 1.0 / 2.2 | 66 / 70 | 64 / 70 | 0 | 99.99% |
| Site a dies | 59,832 | 24,862 | 1.1 / 9.2 | 66 / 172 | 65 / 173 | 45 ULRs | 97.53% |
| 4 million phones attach again | 109,904 | 74,889 | 1.2 / 3.5 | 67 / 75 | 65 / 72 | 65 ULRs | 100.00% |
| Storm, for 4 minutes | 179,967 | 74,979 | 1.3 / 3.2 | 67 / 73 | 65 / 71 | 0 | 100.00% |
| Site a returns | 180,029 | 74,995 | 1.7 / 9.1 | 69 / 91 | 67 / 88 | 0 | 99.23% |
| Three sites | 179,878 | 74,929 | 1.4 / 3.7 | 68 / 75 | 65 / 73 | 0 | 100.00% |

Registration resumed 0.05 s after the kill, and site a served all partitions 29 s after its start. The host stole 0.2% in the storm and 2.6% at most before it, and the generator wrote at most 1.1 ms late at p99.

In the lab's default shape, with a million subscribers and 8 shards on any cores, one run of commit 8119e8be had only 99.43% on time in the storm, and an AIR p99 of 15 ms.
There the [baseline](baseline.md) had 91.3, 99.96 and 99.97% on another day, which ranks neither.

### A site's death and return

```sh
bin/hss bench --dir /tmp/lab --cores-per-site 4 --scale 3 --racing-percent 0 --warm-up 20s --kill-after 5s --duration 14s --return
# The silent death adds --silently, with --duration 50s.
```

Site a dies under the storm, and is started again. No request failed during a return. The kills followed a warm-up of 16 s.

| | Goal | Killed, and away for 9 s: two runs | Silent, and away for 45 s: one run |
|---|---|---|---|
| Attach p99 just after the death, ms | 300 | 215, 212 | **522 and 692** at the healthy sites |
| Requests that failed then, and later | | 84 and 96; 147 and 91 | 137 and 45 |

The ULRs that fail are [returns past a lost cancel](../docs/development/corner-cases.md#a-phone-that-returns-during-a-failure) and [retransmissions](../docs/development/diameter.md#retransmissions).
After a silent death, the site's MMEs wait 3 s and then move their requests at once. The generator wrote 159 ms late at p99 just then.

### A lost or stalled host

```sh
bin/hss lab lose-host --subscribers 40000000 --nodes-per-site 4 --cores-per-site 8    # and with --no-standbys
bin/hss lab slow --subscribers 40000000 --nodes-per-site 4 --cores-per-site 8 --dead-site --bursts 50ms
```

One of a site's four nodes, with 10 million subscribers, falls silent at the peak, while another site is dead and suspended. Each column is one run of 0.8 on a quiet host, which gave a node up after 1.5 s with standbys; a smaller lab has this release's times. No AIR failed.

| | Without standbys | With standbys |
|---|---|---|
| Attaches are on time again after | 20.3 s (goal 30) | **3.15 s** (goal 3) |
| ULRs that failed | 84,093 | 9,697 |
| A site's memory before and after, GiB | 9.9, 11.9 | 16.7, 20.3 |
| A site's disk before and after, GiB | 9.0, 10.7 | 17.7, 18.6 |
| CPU for a request before, µs | 94 | 102 |

The node without standbys was then started again under the peak. In that minute, 99.44% were on time, and no request failed.

When one node was stalled a third of the time, the attaches' p99 rose from 77 to 228 ms for the first 30 s. In the next 30 s it was 75 ms, against a goal of 150, and no request failed. No healthy node was put on probation in any of these runs.

### Backup and restore

With 10 million subscribers, `hss backup --follow` took its first full backup of an idle cluster in 26 s, in 831 MiB. In 30 s of the storm beside the follower, with a site dead, 100.00% were on time and the AIR p99 was 6.6 ms.
`hss restore` from that folder took 83 s. This is one run, with the clusters' data on a RAM disk, so a real restore may take longer.

### Overload

```sh
bin/hss prepare
bin/hss lab overload --cores-per-site 1 --kill-after 0 --subscribers 3000000 --scale 1.8 --warm-up 14s --duration 15s --then 5,13
```

One site is dead, and the others have one core each. A request that gets 3004 is sent twice more. The two versions ran alternately, each with its default partitions, on six cores of a busy 32-core AMD EPYC virtual machine.

| | Goal | 0.8.0 | 0.7.0 |
|---|---|---|---|
| Capacity, thousands of requests a second | | 272, 204, 244 | 176, 250, 171 |
| Attaches at 3 times that, % of capacity | 90 | **85**, 94, **89** | 54, 54, 53 |
| At 5 times | 80 | **79.8**, 108, 83 | 25, 22, 27 |
| At 13 times | 70 | **68**, 72, **63** | Not run |
| Light MMEs' attaches that failed, % at most | 0 | **0.2** | 33 |
| Quorums lost | 0 | 0, 0, 0 | 0, 1, 0 |
| Normal again after, s | 2 | 0.09 to 0.42 | 0.17 to 5.1 |

The shares are rough. The capacity is measured before and after each overload, and the two differed by up to 30%. The higher counts, so the first overload was only 2.1 to 3.0 times that. In the run with 108%, the host was faster during the overload than around it.
The generator wrote over 100 ms late at 13 times, and for 0.7.0 at 5 times. At 13 times, [the kernel's part of the refusals](refusals-in-runs.md#the-cost-of-a-refusal) alone takes a fifth of the core.

On 0.9.0, with `--subscribers 5000000 --scale 4 --threads 2` on four cores of a busy Intel machine, two runs had capacities of 537 and 551 thousand. At 3.0 times that, both completed **88%**, and they were normal after 1.9 and 1.7 s.
No light MME's attach failed, and no quorum was lost. The generator wrote 0.4 and 0.8 s late. Higher factors now need a subscriber for each AIR of 3 s, and were not run. The rest of this section is of 0.8.0.

In ten minutes at 2.6 times, 94% of the attaches were completed, and service was normal 0.04 s later. A node held 1,815 MiB in the first quarter and 1,855 in the last. After overloads of only 10 s, it was normal after **1.5 to 4.0 s**.

With `--scale 1` and no `--kill-after 0`, one site is overloaded beside two idle ones, and its MMEs repeat each refusal there. Three runs at 2.3 to 2.8 times completed **75**, 92 and **70%** of the attaches.

Three nodes that shared one core were offered 60,000 attaches a second for 15 s. They completed 31,500 and 43,200 a second in two runs, and lost no quorum. Between those, 0.7.0 completed 23 a second and lost 299.

### The relay

```sh
experiments/relay/run kestrel /tmp/relay 13300 50000:8 100000:6 200000:8 300000:4 600000:5
experiments/relay/run erlang /tmp/relay 13390 2000:1 5000:3 7000:3 15000:3
```

One core [relays](../docs/routing.md) credit control between 50 gateways and two servers at its own site. Each relay ran three times, alternately, on six cores of a busy machine. Erlang/OTP's is a plain one, with no overload control.

| Relay | Offered a second | Carried a second | Failed | p99 |
|---|---|---|---|---|
| Kestrel | 200,000 | all | none | 5 to 16 ms |
| Kestrel | 300,000 | all | none | 5 to 17 ms |
| Kestrel | 600,000 | 332,000 to 399,000 | the rest | 0.6 to 0.8 s |
| Erlang/OTP | 7,000 | all | none | 25 to 43 ms |
| Erlang/OTP | 15,000 | 200 to 4,800 | the rest | |

With `S6A=true GATEWAYS=200`, one run relayed 200,000 AIRs a second with none failed, and 231,000 of 600,000.

Between two sites of one core each, 100,000 a second pass with none failed. Offered 400,000, they carry only 12,000 to 18,000, though our own subscribers lose no request.

## Operations in 0.8.0 and before

Each figure is from one run on a lab, unless it says otherwise.

### A large catalogue

These figures are from `hss lab up --subscribers 1000000`, with 256 partitions, and all three sites on 3 cores in all.
The [catalogue](../docs/tariffs.md#the-whole-catalogue) had 10,000 profiles of six APNs, 10,000 APNs, and an agreement with 900 partners that every profile named. A subscriber's row is no larger for any of this.

| | |
|---|---|
| A site's heap, with the subscribers spread over all profiles | 207 MB, against 71 MB with one profile |
| A site's disk | 1.0 GB more |
| `hss catalogue import` of all of it | 5.6 minutes. A restore stores it in the same way. |
| `hss catalogue export` | 5 s |
| Moving every subscriber to another profile, beside 1,000 requests a second | 121 s, and no request failed. The p99 of a ULR was 238 ms, against 94 ms. |
| Changing another agreement again and again, at the same rate | No request failed. The p99 of a ULR was 344 ms. |

### A lost node

These runs time the [rebuild of a lost node](../docs/development/self-healing.md#a-lost-node).

| Beside a dead and suspended site | Load | Result |
|---|---|---|
| One of four nodes freezes, with 1 million subscribers | `hss load --air 1200 --ulr 500 --srr 200` | Requests failed for 16 s. |
| One of two nodes freezes, with 10 million | `hss load --air 6000 --ulr 2500 --srr 1000` | Requests failed for 28 s. |
| Four nodes with 1 million each are [drained](../docs/maintenance.md#drain-a-node) and restarted in turn | As in the first | None of 334,000 failed. A drain took 10 s, and the longest attach 0.6 s. |

Each is one run, with the whole lab and the load on 4 cores, and broke no promise. `hss lab chaos --nodes-per-site 2 --faults lost_host,drained_restart` rehearses both.

Performance has the figures for 40 million subscribers at the peak.

### A slow node

At the peak, with a site dead and one of four nodes stalled a third of the time, the attaches' p99 was 140 ms in the first 30 s with bursts of 10 ms, and 227 with bursts of 50. In the next 30 s it was 80, against 78 with no fault.
No request failed, also while the four were then restarted in turn. That is one run of `hss lab slow --subscribers 8000000 --nodes-per-site 4 --cores-per-site 4 --dead-site --bursts 10ms,50ms --restarts`.

### Growing, restarting and upgrading

| Rehearsal | Load | Machine | Result |
|---|---|---|---|
| Growing from 2 to 4 nodes a site and shrinking back, with 200,000 subscribers | `hss load --air 3000 --ulr 1250 --srr 500` | 8 cores | None of 1.4 million requests failed. The longest wait was 0.7 s. |
| `hss lab restart`, with a million subscribers: 65 s | `hss load --air 60000 --ulr 25000 --srr 10000` | 32 shared cores | None of 10.5 million failed. The longest wait was 1.4 s. |
| From 0.7.0 an upgrade, a rollback, and the upgrade again with finalizing, with 500,000 subscribers: 41 s each | The same | 12 cores | None of 23 million failed. The longest wait was 0.4 s. |

Each is one run, and broke no promise. The first two had separate agents. While a node restarts, its subscribers' AIRs at that site take a wide-area trip.

On separate machines, with agents inside the nodes, each site grew from two nodes to three, gave up its first, and had the other two restarted in turn. That took 280 s, with a million subscribers
at half the peak. None of 15 million requests was refused or failed, and the longest attach took 0.5 s.

### Cx and Sh

Four cores a site served 135,000 Cx and Sh requests a second beside three times the peak, with a site dead and 40 million subscribers, of whom 100,000 used the IMS. No request failed.
SARs took 75 to 85 ms at p50 and 92 to 138 ms at p99, with a round trip of 60 ms.

| S6a and S6c beside them | Attaches within 100 ms |
|---|---|
| The peak | 99.99% |
| Twice the peak | 99.81% |
| Three times the peak | 98.88% and 75%, where the goal is 99 |

The 75% is from 30 s of commit 44340756, on a lab that had just carried a long surge. The others are from one run of an earlier commit, with 16 s at each rate. Performance has the method.

```sh
hss bench --subscribers 40000000 --cores-per-site 4 --kill-after 0 --scale 3 --adversary ims --ims-rate 135000
```

### Provisioning

Measured through one agent of `hss lab up --partitions 256 --shards 4`, with 30 ms each way. All three sites and the
client ran on one 32-core virtual machine that other work kept at a load average of 10 to 80, so take these as floors.
Each figure is from one run, unless it says otherwise.

| | 10,000 subscribers | 10 million |
|---|---|---|
| Single PUTs a second, three runs in a row | 8,700 (a cold agent), 14,900, 14,600 | 12,000, 11,800, 12,100 |
| Their p99 | 1,940, 234, 272 ms | 541, 490, 604 ms |
| `GET /v1/subscribers/IMSI` | 73 ms | 66 ms |
| `GET /v1/numbers/MSISDN` | 136 ms | 128 ms |
| `GET /v1/status`; `/metrics` | 84 ms; 105 ms | 67 ms; 73 ms |
| Console: signing in; finding a number | 0.22 s; 0.40 s | 0.22 s; 0.38 s |
| `hss status`, `subscriber show`, `set` and `list` | 2.3 to 3.5 s | 2.5 to 3.4 s |
| `hss import cards.csv`, into an empty lab | 9.5 s | 59 s and 64 s: about 160,000 rows a second |
| `hss audit` | 6.7 s | 48 s |
| `hss backup F` | 3.5 s, 0.8 MB | 28 s, 780 MB |
| `hss restore F --key K`, with its verification | 5.1 s | 68 s |

With 1 million subscribers and `--shards 2`, all on 12 cores at a load average of 54, a page of 100 took 67 ms and one of 10,000
took 101 ms. At a load average of 32, `hss export all.csv` took 7.6, 7.3, 6.3 and 6.4 s.

The commands were timed with `time`, so each includes the JVM's start. Single HTTP calls are the median of 21 runs of
`curl -w '%{time_total}'`. The console's times run from the Enter key to the text, in headless Chromium.

A new subscriber takes two wide-area round trips: 135 ms on an idle lab. A change also waits to hear that the third site has it, and takes 180 ms, or 240 ms with keys or a new number.
The
PUTs came from `wrk -t2 -c3000 -d10s --timeout 5s --latency -H "Authorization: Bearer TOKEN" -s put.lua URL`, with a script
that adds a new subscriber and number each time.

### An import under live traffic

An import misses its goal of 200,000 rows a second. Its busiest thread is the agent's admin loop, at three
quarters of a core. A heap of 128 MB is enough for 10 million rows.

While any site issues vectors, `hss import` keeps to 10,000 rows a second unless `--rate` says otherwise. The bulk API and
`hss restore` have no such limit. These are the p99 waits of `hss load --dir LAB --threads 3 --warm-up 5 --seconds 10`
(6,000 AIR and 2,500 ULR a second, on 1 million subscribers), in alternating runs. The import ran on the same machine.

| Load average | Import | AIR, ms | ULR, ms |
|---|---|---|---|
| 18 to 34 | None | 3.8, 2.8, 2.6 | 69, 67, 67 |
| | `--rate 3000` | 3.4, 2.9 | 68, 67 |
| | The default | 5.3, 3.0 | 73, 68 |
| 38 to 66 | None | 2.9, 10.2, 10.4, 4.1 | 68, 75, 74, 70 |
| | The default | 20.5, 13.7, 8.7 | 113, 80, 78 |
| | `--rate 0` | 36.6 | 129 |

So on a cluster that is short of CPU, give `--rate 3000` or less, and run the import from another machine.
