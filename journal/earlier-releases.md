# Figures of earlier releases

These runs have not been repeated on 0.8.0, or [newer ones](../docs/performance.md) have replaced them. The method is that page's, unless a section says otherwise.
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
