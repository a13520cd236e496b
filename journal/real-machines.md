# Faults on real machines

## Problem

The simulator and the lab share one kernel, one disk and one clock, and `kill -9` keeps the page cache. They cannot show
that a flush is a flush.

## The run

Three virtual machines, one for each site, 60 ms apart by round trip, with 1.1 million subscribers. A fourth ran `hss load`
at 19,000 requests a second and the audit beside it. In 280 s: power loss at one site; a site cut off; one link cut; all
three apart; a disk held to 20 operations a second; a clock stepped by an hour and back; power loss at all three, with
their witnesses; a paused site; a site's disk lost and rebuilt; and last a machine destroyed for good.

Neither checker found a wrong answer, among 6.6 million vectors and 19,619 read-backs of acknowledged registrations.
Registration went on within 0.48 to 0.69 s of each loss of a site.

The audit's check that registration resumes within 1 s flagged two faults. In the three-way split there is no majority, so
that is right. The slow disk is a finding: ULRs that the slow site had already taken waited for several half-second flushes,
and about 70 got 3002 before its agent turned to the other sites. The site could hand those over too. It does not yet.

A first try was lost: the destroyed machine could not be replaced in time, so the plan's last step left a single site.

## Under the storm

Commit `1503220`, one run of 610 s. Each site had three 8-core virtual machines (AMD EPYC), each with a node of 2 shards and
an agent of 2 threads, at `-Dhss.paceMicros=1500`. The sites were 60 ms apart by round trip, with 4.3 million subscribers.
Six more machines ran `hss load` at 180,000 AIR/s + 75,000 ULR/s + 30,000 SRR/s, and another ran the audit. The machines'
network runs in software, and took 0.8 of a core on a server.

Neither checker found a wrong answer: `hss load` among 220 million vectors and 18 million queries, and the audit among 658,222
requests and 53,844 read-backs at the two sites that were left. **The audit failed on service:** two AIRs in a split, and one
wait over 1 s.

| Fault | The audit's longest registration at a healthy site, s | The load's ULRs that failed |
|---|---|---|
| Power loss at one site | 0.73 | 416 |
| A killed node; a killed agent | 0.39; 0.12 | 0; 12 |
| A paused site | 0.71 | 80 |
| A site cut off, twice | 0.51; 0.81 | 4,785; 5,693 |
| One link cut | 0.42 | 0 |
| A site that can hear but not send | 0.67 | 29,107 |
| All three apart for 10 s | None is possible. Of AIRs, only resynchronisations failed. | All |
| A node restarted inside a site that is cut off | 0.15 | 25 |
| A site's disks held to 20 operations a second | 1.12, and 1.44 at the slow site | 0 |
| A site's clocks stepped by an hour and back | 0.12 | 0 |
| Power loss at all three | All served 10 s after their start. | All |
| A site's disks wiped, and rebuilt in 13 s | 0.72 | 123 |
| A site destroyed, with 64 of the audit's ULRs acknowledged in its last second | 0.68 | 362 |

Findings, as of that commit:

- **A site that was cut off failed AIRs for under a second:** 2 of the audit's and 3,929 of the load's, in one of five splits.
  Two of its three agents gave 4181 after 200 ms, while the third was served by every shard within 20 ms. That points to a
  stall of the network between two of its machines, which was not captured. An agent gives up a link that is silent for 200 ms
  even when it leads to the only replica.
- **A site that can hear but not send took 2 s to refuse at once**, against 0.45 s when cut both ways. Until then its
  ULRs and SRRs waited up to 1.6 s.
- **A slow disk no longer fails the load's ULRs, but holds them for up to 1.44 s at its onset.** For as long as it lasted, that
  site also gave 4181 after 1.5 s to 118 AIRs for subscribers that had just been created or deleted, and to 6 resynchronisations.
- **A node that restarts in a split leaves its partitions without vectors** at that site: 7.6 s and 141,159 of the load's AIRs.
- **A first transmission can get 3002 with no fault.** On four subscribers that change MME many times a second, 581 of 1,275 ULRs
  did. A ULA that is held behind its MME's cancel is not sent as a success once another MME has registered.

## The same run after the fixes

Commit `a28f9f9`, one run, with the same shape, load and faults. This time the machines' network stalled by itself, and peers lost
connections between faults. A later probe under the same load saw 18 silences of 0.2 to 0.51 s in 70 s, all to or from a load
machine. So the load's counts of failures do not compare with those above.

No SQN was repeated among 220 million vectors, and no registration was lost in 53,776 read-backs. No ordinary AIR failed in the
audit's 19,342 checks of splits. **Each checker flagged one held vector:**

- The audit's, of 190,235, is within the promise. A fifth MME's AIR timed out at its own site's shard and was answered by another
  site. The gap in the SEQs shows that the first site served it too, which the audit did not count.
- The load's, of 2.8 million, is unexplained, since no history was kept. It saw four other MMEs. In the simulator, an AIR that is
  tried at another site and then answered at home within 11 to 51 ms also spends a SEQ at that other site, which the load cannot see.

| Fault | The audit's longest registration at a healthy site, s |
|---|---|
| Power loss at one site | 0.51 |
| A killed node; a killed agent | 0.70; 0.19 |
| A paused site | 0.68 |
| A site cut off, twice | 0.73; 0.66 |
| One link cut | 0.48 |
| A site that can hear but not send | 0.81. Its own refusals took up to 0.69 s, down from 1.63 s. |
| All three apart | None is possible. Up to 1.66 s after the repair. |
| A node restarted inside a site that is cut off | 0.16 |
| A site's disks held to 20 operations a second | 0.86, and 0.75 at the slow site. 2 AIRs at its onset got 4181, down from 124. |
| A site's clocks stepped | 0.39 |
| Power loss at all three | All served 9 s after their start. |
| A site's disks wiped | 0.63 |
| A site destroyed, with 74 of the audit's ULRs acknowledged in its last second | 0.36 |

Just after a site's restart, and again after its rebuild, 11 and 10 of the audit's AIRs got 4181 there within 0.2 s. None did before.

A second run of 125 s added four faults. Neither checker found a wrong answer.

- **One machine cut from the other two, inside a site that is cut off.** For 0.3 and 0.5 s, no AIR failed, and the audit's slowest
  took 0.84 s. For 1 s, 3 of the audit's and 4,483 of the load's got 4181, the audit's after 1.6 s. Soon after the 0.5 s cut, one
  registration at a healthy site took 1.06 s, which was not traced.
- **Two sites' disks held to 20 operations a second stopped registration and queries at all three sites** for the 20 s that it
  lasted: 1,014,708 of the load's ULRs failed. In the simulator, with 0.4 to 0.8 s added to each job of two disks, terms rose by about 30 in
  20 s and no ULR succeeded. It was much the same without resignation. A candidate waits 0.40 to 0.52 s for a vote that needs a flush,
  and then stands again.

## A third run

Commit `fdbfa49`, one run, with the same shape, load and faults. The load also kept a history. The machines' network again stalled
between faults. No SQN was repeated among 220 million vectors, no registration was lost in 53,687 read-backs, and no ordinary AIR
failed in 19,043 checks of splits. **Both checkers failed the run:**

- **The load found 158 take-backs, 4 stale answers to queries and 9 registered MMEs left cancelled,** in two episodes. In each, an MME
  lost its home connection and moved a burst of requests to another. That one then served no request for 25 or 21 s, but the MME
  kept it open. For the 11 subscribers traced, a ULR's first transmission took effect 17 to 22 s late. Nine of their retransmissions had
  ended in doubt. Two had succeeded, and 3 or 4 later ULRs had pushed them out of the three that a subscriber remembers. Promise 2
  excepts a delay before the agent's host, but where these bytes waited was not captured.
- **The audit flagged one held vector of 190,195, which is within the promise.** The SEQs show that a fifth MME's AIR was served at its own
  site, and also by another site within 81 ms. The audit counts such an AIR only from 0.2 s. The load flagged none of 2.7 million.
- **One registration took 1.27 s,** 35 s after a site's destruction. All six load machines saw the delay. Its cause was not found.

| Fault | The audit's longest registration at a healthy site, s |
|---|---|
| Power loss at one site | 0.73. 2 AIRs got 4181 as it came back, down from 11. |
| A killed node; a killed agent | 0.69; 0.12 |
| A paused site | 0.62 |
| A site cut off, twice | 0.65; 0.77 |
| One link cut | 0.39 |
| A site that can hear but not send | 0.71 |
| All three apart | None is possible. Up to 1.26 s after the repair. |
| A node restarted inside a site that is cut off | 0.19 |
| A site's disks held to 20 operations a second | 0.54, and 0.76 at the slow site. No AIR got 4181, down from 2. |
| A site's clocks stepped | 0.64 |
| Power loss at all three | All served 9.4 s after their start. |
| A site's disks wiped | 0.71. No AIR got 4181 after the rebuild, down from 10. |
| A site destroyed, with 79 of the audit's ULRs acknowledged in its last second | 0.68 in the first 9 s |

The short run, on new data, gave no wrong answer. Cuts of 0.3 and 0.5 s inside a site failed no AIR; one of 1 s failed 5 of the
audit's and 3,863 of the load's.

**Two slow disks still stopped registration for their 20 s:** 1,115,369 of the load's ULRs failed, and one of the audit's registrations
took 21 s. In a further run with the metrics sampled, flushes took 0.8 to 1.5 s, and the fit site won about 60 elections a second and
lost its quorum as often. A follower answers an append with entries only after its flush, and a busy owner sends no empty ones, so it
hears nothing for longer than its 0.4 s. In the simulator, with both disks slowed by up to 0.8 s, terms rose by 2 to 10 in 15 s at 50
ULRs a second, in all 12 seeds. They did not rise at 4 a second, nor with a follower altered to answer every append.

## A fourth run

Commit `c41f5a6`, one run, with the same shape, load and faults. The Diameter connections' TCP queues were also sampled once a second at
both ends. **Both checkers passed the run.** No SQN was repeated among 220 million vectors, no registration was lost in 53,295
read-backs, and no ordinary AIR failed in 19,240 checks of splits.

**The third run's stall did not recur, so where its bytes waited is still unknown.** The machines' network was quiet this time. Only
connections to a paused or destroyed site showed a backlog for three samples in a row.

| Fault | The audit's longest registration at a healthy site, s |
|---|---|
| Power loss at one site | 0.68 |
| A killed node; a killed agent | 0.68; 0.11 |
| A paused site | 0.52 |
| A site cut off, twice | 0.71; 0.79 |
| One link cut | 0.44 |
| A site that can hear but not send | 0.64. Its own refusals took up to 0.69 s. |
| All three apart | None is possible. Up to 0.98 s after the repair. |
| A node restarted inside a site that is cut off | 0.14. Its partitions had no vectors there for 8.5 s. |
| A site's disks held to 20 operations a second | 0.75, and 0.63 at the slow site |
| A site's clocks stepped | 0.13 |
| Power loss at all three | All served 9.7 s after their start. |
| A site's disks wiped | 0.63 |
| A site destroyed, with 52 of the audit's ULRs acknowledged in its last second | 0.78 |

The paused site's MMEs moved 3 s of requests at once. The healthy agents' send queues reached 1.5 MB, at least 13 of their connections
closed, and 12,075 of the load's AIRs failed. That fits the reset at a CLR's deadline, but the logs give no reason.

The short run, on new data, gave no wrong answer, but the audit failed it on service. Cuts of 0.3 and 0.5 s inside a site failed no AIR;
one of 1 s failed 3 of the audit's and 4,417 of the load's.

**Two slow disks no longer cost an owner its quorum, but still stopped most registrations and queries for their 20 s.** No quorum was
lost, against about 60 a second before. The fit site owned 207 of 256 partitions after 6 s, and 253 after 18 s. But 874,425 of the load's
ULRs and 309,639 of its SRRs failed, against 1,115,369 and 309,136. The audit's registrations took 6.2 s at the median and up to 21 s,
and one was given up after 30 tries. Mean flushes grew from 0.9 to 2.1 s, and most ULRs failed while they were still near 1 s.
A query waits for all that the owner has sent, and so for the same flushes. Promise 4 excepts only changes.

## Fifth and sixth runs, with requests held up

Commits `8972502` (fifth) and `dc95553` (sixth), with the same shape, load and faults. The agents' counters were also read every 3 s.
Each commit had one run of that plan, and one of 180 s with two new faults. The short run with two slow disks was not repeated.

- **Data held up,** at one site and later at another. For 20 s, its machines dropped packets of 128 bytes or more to the Diameter port,
  from the audit and half of the load. Bare ACKs and the other direction still flowed. TCP's backoff delivered the data after about 28 s.
- **One agent paused** for 5 s, while its MMEs kept sending.

**Both checkers passed both runs of `dc95553`. The audit failed both runs of `8972502`.** The table adds up each commit's two runs.

| Promise | Check | Fifth: the audit's checks | Violations | Sixth: the audit's checks | Violations |
|---|---|---|---|---|---|
| 1 | Unique SQN | 853,940 | 0 | 848,761 | 0 |
| 1 | Right answer | 847,916 | 0 | 847,631 | 0 |
| 1 | Order of vectors | 228,920 | 0 | 227,830 | 0 |
| 1 | Fresh | 238,528 | 0 | 236,754 | 0 |
| 1 | Resynchronisation | 3,638 | 0 | 3,462 | 0 |
| 2 | Latest MME | 366,712 | **3** | 366,630 | 0 |
| 2 | Take-back | 203,127 | **3** | 204,671 | 0 |
| 2 | Cancels | 76,054 | 0 | 75,998 | 0 |
| 3 | Durable | 70,558 | 0 | 70,636 | 0 |
| 3 | Provisioning | 67,559 | 0 | 66,533 | 0 |
| 3 | One holder | 30,432 | 0 | 31,979 | 0 |
| 4 | Known | 836,016 | 0 | 836,520 | 0 |
| 4 | Busy | 43,725 | 0 | 45,568 | 0 |
| 4 | Split | 19,198 | 0 | 19,398 | 0 |
| 4 | Alone | 49,675 | 0 | 51,102 | 0 |
| 4 | Resumption | 17 | **1** | 17 | 0 |

For each commit, the load found no violation in 290 million SQNs, 24 million queries, 41 million cancels and 100,000 checks of take-backs.
It did not test splits, resynchronisation or the holders of numbers.

| Fault | Fifth: the audit's longest registration at a healthy site, s | Sixth |
|---|---|---|
| Power loss at one site | 0.63 | 0.66 |
| A killed node; a killed agent | 0.15; 0.12 | 0.56; 0.12 |
| A paused site | 0.63 | 0.73 |
| A site cut off, twice | 0.77; 0.68 | 0.86; 0.82 |
| One link cut | 0.35 | 0.43 |
| A site that can hear but not send | 0.79 | 0.81 |
| All three apart: after the repair | 1.37 | 1.52 |
| A node restarted inside a site that is cut off | 0.13 | 0.24 |
| A site's disks held to 20 operations a second | 0.77, and **4.87** at the slow site | 0.67, and 0.73 at the slow site |
| A site's clocks stepped | 0.15 | 0.13 |
| Power loss at all three: from their start until all served | 10.4 | 12.4 |
| A site's disks wiped | 0.74 | 0.73 |
| A site destroyed, with 77 and 51 of the audit's ULRs acknowledged in its last second | 0.65 | 0.76 |
| Data held up, twice | 0.15; 0.13 | 0.13; 0.13 |
| One agent paused | 0.10 | 0.12 |

**In the fifth run, held-up ULRs took 6 subscribers back.** All came on one of the audit's 48 held connections. It had carried no CLR for
those 28 s, so the agent had sent no DWR and suspected nothing. Promise 2 then stated that exception. `dc95553` sends a DWR every second.
In its run 9 of the 48 carried no CLR, and none took a subscriber back.

**A stall like the third run's came by itself in the sixth, and the bytes waited in the MME's kernel.** When a site was wiped, one MME moved
its requests to another. For 52 s that connection sent nothing, with up to 3.9 MB unsent, while the agent's messages still arrived. The peer's
window stood at 57,344 bytes, just under the segment size of 57,856. That points to these machines' MTU of 60,000; the agent's end was not
captured. 1,638 of the load's ULRs failed, and no answer was wrong. The agent logged only that the peer was down, with no reason, and counted
nothing as held up. That fits the reset of a connection whose DWR has waited 30 s.

What the agents showed. Counts of lines are lower bounds, since a thread logs at most 20 in 10 s.

| | Fifth | Sixth |
|---|---|---|
| `held_up`, for the two holds | 235,824; 203,956 | 238,020; 201,562 |
| `held_up`, for the paused agent; the paused site | 3,027; 30,634 | 12,664; 38,582 |
| Resets at healthy sites for "it did not take our messages in time", 3.4 to 4.2 s into the two pauses | 5; 9 | 3; 12 |
| The load's AIRs that failed in those pauses | 8,316; 3,678 | 3,631; 12,612 |
| The load's peers logged as held up at a healthy site | 1, for 0.25 s as another site was cut off | 0 |
| The audit's peers logged as held up with no fault on their path | 0 | 460 times |

- The log and the counter show a hold only when its data arrives, and never while it lasts.
- The 460 all came while the audit read everything back, when its own loop stalled for up to 0.95 s.
- Each site's pause also ended one connection elsewhere with "Connection timed out". Two and one connections were reset for the deadline as a
  hold's backlog arrived.

**Unexplained: the fifth run's slow disk.** One registration at the slow site got 3002 three times, each after 1.5 s, and two others took 1.7 and 2.0 s.
692 of the load's ULRs failed, up to 7 s into the fault. The logs have no line in those seconds. It did not recur in the sixth run, which is no proof of a fix.

## Release 0.4.0, in a lab

Commit `3f4dc25`. No machines could be had at first, so it ran in two labs on 7 cores of one busy
machine, with 200,000 subscribers and a tenth of the storm: 28,500 requests a second. So no flush was put to a power loss, and no clock was stepped.
A first start at 30% was stopped unchecked at its second fault, because the generator had fallen 7 s behind before the first.

- **The campaign** was `audit lab` with seed 1 and all 16 kinds of fault, beside three loads in turn. The paused site fell between two loads.
- **The second run** lasted 420 s, with two nodes and one agent a site. It had slow disks, recoveries behind a cut link, data held up, and a new node.
  A preloaded library slept before each flush, so reads and writes stayed fast.

**The load passed both runs, and the audit the second. The audit failed the campaign on one held vector, which the promise excuses.**

| Promise | Check | Campaign: the audit's checks | Violations | Second run: the audit's checks | Violations |
|---|---|---|---|---|---|
| 1 | Unique SQN | 659,857 | 0 | 473,760 | 0 |
| 1 | Right answer | 760,650 | 0 | 457,891 | 0 |
| 1 | Order of vectors | 176,291 | 0 | 127,687 | 0 |
| 1 | Fresh | 186,463 | **1** | 129,298 | 0 |
| 1 | Resynchronisation | 2,538 | 0 | 1,998 | 0 |
| 2 | Latest MME | 376,909 | 0 | 228,550 | 0 |
| 2 | Take-back | 172,076 | 0 | 85,481 | 0 |
| 2 | Cancels | 59,155 | 0 | 42,842 | 0 |
| 3 | Durable | 93,868 | 0 | 40,044 | 0 |
| 3 | Provisioning | 93,148 | 0 | 42,845 | 0 |
| 3 | One holder | 30,233 | 0 | 14,540 | 0 |
| 4 | Known | 754,613 | 0 | 450,516 | 0 |
| 4 | Busy | 56,188 | 0 | 13 | 0 |
| 4 | Split | 12,856 | 0 | 21,443 | 0 |
| 4 | Alone | 10,625 | 0 | Untested | |
| 4 | Resumption | 13 | 0 | 14 | 0 |

The load found no violation in 47 million SQNs, 4.1 million queries, 7.1 million cancels and 90,000 checks of take-backs.

**The refused vector had outlasted 4 other MMEs, and the audit missed a fifth.** Site a issued it. The fifth MME's AIR went to b's agent, which had just
started, and c served it after 0.71 s. It had been tried at a too: a later evicted a slot that seemed newer, and gave that MME the one that seemed oldest.
The audit suspects an AIR that was served elsewhere only if it was sent to the holder's site.

| Fault | The audit's longest registration at a healthy site, s |
|---|---|
| A node killed, three times, once to put an old disk back | 0.72; 0.29; 0.45 |
| A paused node; agent, twice; site | 0.61; 0.19 and 0.13; 0.69 |
| A site rebooted; wiped | 0.76; 0.66 |
| A site cut off, with a node restarted inside | 0.78 |
| One link cut, three times | 0.40; 0.36; 0.18 |
| A node rebooted behind a cut link; wiped behind one | 0.69; 0.67. Both recovered before the repair. |
| A node added, twice; removed | 0.28 and 0.20; 0.38 |
| Data held up, twice | 0.10; 0.10 |

The audit measures each subscriber's first registration, and runs out of new ones after 480 s. So it timed none of the campaign's last faults.
The load's ULRs were held up for 0.65 s by a killed site, 0.80 s by one that was cut off, 0.10 s by a killed agent and 0.90 s by the last wipe.

**One slow disk failed none of the load's requests.** Ownership was read once a second, and was even again within 8 s of each repair.

| Added to each flush at one site, s | That site owned nothing after, s | The audit's longest registration at any site, s |
|---|---|---|
| 0.1 | 8.7, with `DISK_STALLED` for 2 s. The cause was not traced. | 0.71 |
| 0.2 | 2.7 | 0.57 |
| 0.45 | 0.8 | 0.69 |
| 1.5 | 0.7 | 0.61 |

- **A node's death failed a few AIRs at a site that was not alone.** With one link cut, 5 of the load's got 4181. With all links up, 2 failed in one of three kills.
  Promise 4 lists 4181 only for a site that is alone. Neither checker counts these.
- The two holds failed 87,600 of the load's ULRs, and no AIR or SRR. That fits the 3002 for a ULR with the T flag, since so few subscribers all register often.
- After a reboot of all three sites, service began 36 s after the repair did, and was steady after 51 s. Twelve processes were starting on the 7 cores.

**What followed.** A second checker confirmed the trace with a model of the slot table: only one unseen fetch by that MME explains all 17 of the site's INDs.
The audit now suspects such an AIR if it took over 0.2 s. On the old record that excuses the one refusal and no other. The checker also showed that the
audit is looser than the promise here and in its older cases, since any site's recovery looks like a gap in the SEQs. A planted refusal with four other MMEs and one slow AIR passes the new check, and failed the old.

We put the AIRs that failed at a node's death down to a closed link, which looked full until its close was reported, and now send them on. The campaign then ran
again on `cc79580`, with the same seed and load. Both checkers passed, and registration resumed within 0.72 s. Neither counts those few AIRs, so that fix has only its unit test.
The audit now takes enough subscribers to time the whole campaign.

## Release 0.4.0, on four machines

Commit `00cc393`, with one machine of 8 cores at each site and one for both the load and the audit. They carried 30% of the storm, for 610 s, through the usual plan of faults.

**No answer was wrong, and the load passed. The audit failed one of its 18,927 checks that every site authenticates in a split.** While site a was cut off, one AIR at
healthy site b got no answer. In that second b's agent reset 48 connections whose peers had not acknowledged its messages in time, as the order of cancels demands. The audit's was back
0.12 s later. The load's one machine had 1.7 MB queued towards b and was retransmitting to b alone, and its interface dropped 25,439 packets in all. So the path probably stalled for
half a second, but that is not proven. We changed neither the check nor the system.

The other checks held: 634,908 SQNs, 182,322 challenges, 265,004 registrations and queries, and 52,924 read-backs. Registration resumed within 0.79 s of every fault at one site.

**What followed.** A checker who had not seen the run traced it. One of the audit's connections to b got answers within 22 ms throughout, on the same agent thread as the one that stalled. b's node went on acknowledging
c's ULRs, and neither the agent nor the audit paused. Two of the load machine's sockets had heard no ACK for 0.39 s, with over 1.4 MB of window open. So the packets were lost or delayed below both programs, though we cannot say where.
The reset then did what the order of cancels demands. Promise 4 now says so, and the check is unchanged: it still fails a run in which this happens.

The audit's excuse for a held vector was also rebuilt. An unseen fetch now counts only if it fills a gap in the SEQs exactly, or if the site's later INDs show it. A second checker found three more holes, now closed.
Of about 46,000 spoils planted in real records, the new check reports 160 that the check before the widening excused. All 288 real refusals keep their excuses. It still knows only a fault's site and rough time, so the excuses for a crash
and for an old disk are wider than the promise.

## Release 0.5.0, under the storm

Commit `f242160`, on 16 virtual machines (AMD EPYC). Each site had three of 8 cores, each with a node and an agent. The sites were 60 ms apart by round
trip, with 4.3 million subscribers. Six machines of 4 cores ran `hss load`, and one ran the audit. The hold-up run (180 s) came first, and then the main
run (610 s) on new data. Each ran once, with its plan unchanged.

The main run averaged 179,996 AIR/s + 73,143 ULR/s + 29,998 SRR/s. ULRs fall short of 75,000 because none follows a failed AIR. The hold-up run
averaged 180,001 + 75,010 + 29,992.

**Both checkers passed both runs.** The audit's stricter checker of `6164f1a` gives the same counts and the same excuses on both records.

| Promise | The audit's check | Main run: checks | Hold-up run: checks | Violations |
|---|---|---|---|---|
| 1 | Unique SQN | 648,465 | 204,305 | 0 |
| 1 | Right answer | 645,664 | 197,005 | 0 |
| 1 | Order of vectors | 173,907 | 54,873 | 0 |
| 1 | Fresh | 186,098 | 51,475 | 0 |
| 1 | Resynchronisation | 2,826 | 802 | 0 |
| 2 | Latest MME | 265,863 | 98,615 | 0 |
| 2 | Take-back | 163,824 | 37,519 | 0 |
| 2 | Cancels | 57,025 | 18,631 | 0 |
| 3 | Durable | 53,054 | 17,304 | 0 |
| 3 | Provisioning | 48,479 | 18,273 | 0 |
| 3 | One holder | 19,168 | 6,111 | 0 |
| 4 | Known | 636,900 | 194,003 | 0 |
| 4 | Busy | 42,396 | Untested | 0 |
| 4 | Split | 19,049 | Untested | 0 |
| 4 | Alone | 48,247 | Untested | 0 |
| 4 | Resumption | 14 | 3 | 0 |

The audit excused 141 and 36 held vectors that over 4 other MMEs had outlasted, and 3,007 and 797 refusals by cards that it had itself moved or left behind.
In the main run it also excused 12 registered MMEs that last heard a CLR, since their last ULR got 3002 or no answer.

| Promise | The load's check | Main run: checks | Hold-up run: checks | Violations |
|---|---|---|---|---|
| 1 | Unique SQN | 220,008,515 | 69,995,575 | 0 |
| 1 | Right answer | 288,789,977 | 91,229,043 | 0 |
| 1 | Fresh vector | 110,551,957 | 35,149,408 | 0 |
| 1 | Held vector | 437,305 | 28,114 | 0 |
| 2 | Latest registration | 18,293,717 | 6,225,822 | 0 |
| 2 | Take-back | 68,646 | 37,026 | 0 |
| 2 | The replaced MME is cancelled | 32,643,275 | 8,272,472 | 0 |
| 2 | The registered MME is not | 4,198,160 | 4,197,104 | 0 |
| 3 | Subscribers are known | 156,535,471 | 49,961,346 | 0 |
| 4 | Busy | 3,479,719 | Untested | 0 |

The load did not test splits, resynchronisation or the holders of numbers. A request of the load's fails when it is refused for good, or after three
transmissions.

| Fault | The audit's longest registration at a healthy site, s | The load's failed AIRs | ULRs | SRRs |
|---|---|---|---|---|
| Power loss at one site | 0.68 | 0 | 418 | 0 |
| A killed node | 0.70 | 0 | 0 | 0 |
| A killed agent | 0.13 | 0 | 18 | 0 |
| A paused site | 0.64 | **7,771** | 5,811 | 0 |
| A site cut off, twice | 0.58; 0.77 | 0 | 5,003; 5,723 | 0 |
| One link cut | 0.53 | 0 | 0 | 0 |
| A site that can hear but not send | 0.85 | 0 | 9,003 | 0 |
| All three apart | None is possible. Up to 1.05 after the repair. | 0 | 784,426 | 313,670 |
| A node restarted inside a site that is cut off | 0.13. Its partitions had no vectors there for 8.5 s. | 155,834 | 55 | 0 |
| A site's disks held to 20 operations a second | 0.55, and 0.74 at the slow site | 0 | 0 | 0 |
| A site's clocks stepped | 0.12 | 0 | 0 | 0 |
| Power loss at all three | All served 10.8 s after their start. | 2,533,673 | 6,254 | 425,666 |
| A site's disks wiped | 0.73 | 0 | 127 | 0 |
| A site destroyed, with 66 of the audit's ULRs acknowledged in its last second | 0.75 | **16,180** | 9,125 | 0 |
| Data held up, twice | 0.13; 0.13 | 0 | 26,224; 17,497 | 0 |
| One agent paused | 0.11 | **5,794** | 2,446 | 0 |

A site that was alone began to refuse within 0.44 s, or 0.69 s if it still heard the others. Its own registrations took up to 1.43 s just after the repair.

**A destroyed site made the healthy sites reset connections, as a paused one does.** The promise allows the resets, but `docs/promises.md` names this cost only
for a pause. In the fifth and sixth runs, the destroyed site failed 214 and 207 AIRs, and no such reset was logged. One run cannot tell a regression from chance.

| Fault | Resets at healthy sites for "it did not take our messages in time" | Seconds into the fault |
|---|---|---|
| A paused site | 10 | 3.5 to 3.7 |
| A destroyed site | 15 | 3.5 to 3.6 |
| One agent paused | 4 | 3.9 to 4.1 |

- All were the load's connections. None of the audit's closed at a healthy site.
- They follow the load's timeout of 3 s, when its MMEs move all their waiting requests at once. The agents then had up to 1.8 MB undelivered on one connection,
  with no retransmission backing off. The one load machine that was sampled at about 3.3 s had 6 and 7 full receive buffers. That points to the generator reading too slowly
  in its own burst. The samples are a second apart, so they do not prove it for each reset.
- Most AIRs failed where an MME was reset at both remaining sites, which uses up its three transmissions. Four MMEs were, at the destroyed site, and their two machines had
  16,042 of the 16,180. Two were in the pause, and their machines had 7,190 of the 7,771. Single requests were not traced.
- The held sites reset another 12 and 7 connections for that deadline as their backlog arrived. `held_up` counted 233,557 and 205,622 requests.

**Attaches missed the speed goal on these machines.** In four spells between the main run's faults, 63% to 92% finished within 100 ms, against a goal of 99%. With
site c dead it was 88%. The sixth run had 52% to 87% in the same spells. The generators are in these figures: one read 14 ms late at p99, and the busiest machines used 83% of their CPU.

Unexplained:

- **Three brief delays came between faults,** 3 and 18 s after a node's kill and 23 s after the site's destruction. They held 2% to 11% of the load's ULRs, for
  up to 0.66 s, and failed none. The audit's slow AIRs were all at site a. No JVM paused for over 23 ms.
- **Two connections stayed stalled for 34 s after the first hold ended.** Their first retransmission after its end got no acknowledgement, and TCP waited another 26 s. Where it
  was lost was not captured. When the data came, the agent reset both for an unanswered DWR, as designed.

The audit's own loop stalled for up to 2.7 s while it read everything back, and for at most 0.11 s before that.

Untested:

- **Barring, which is what 0.5.0 changes.** Neither client bars a subscriber, changes a profile, or sends a PUR, NOR or RDR. `3ba0067` has since changed the way
  of a ULR and the links' handshake, and has not run here.
- Backup and restore, repeated imports, an old or damaged disk, a waiver, moves between nodes, and a rolling upgrade.
- Two slow disks, a mildly slow disk, cuts inside a site, a recovery behind a cut link, and the limits of a long split (200,000 vectors, 16 restarts).
- Overload, relays, and Diameter over TLS or SCTP. Also 40 million subscribers, and more than a minute of the storm on two sites.

Site c's logs and TCP samples end 24 s before its destruction. The load's histories were not kept.

**What followed.** The resets were reproduced in a lab, and [mended there](diameter-deadlines.md#a-cancel-behind-a-backlog). [Later rounds](#release-060-in-four-rounds) tried that on real machines.
Chaos passed on `dc3616d`, with seeds 41 and 42 (175 and 170 faults). So did `audit lab --seed 1` on 16 cores, beside 30,000 requests a second: 20 faults, and registration within 0.71 s.

On 2 cores that a test suite also used, with 13 processes, a short `audit lab` failed one check: a registration took 1.06 s after a kill. The audit's own loop stalled for up to 2 s in that run. The same command had passed on `6164f1a`, with 0.94 s.
We left the check alone, and the audit's README now gives the cores that it needs.

## Release 0.6.0, in four rounds

The layout, load and plans were those of 0.5.0's round. Each round had new machines and an independent checker, who also read the latest change. **Both checkers passed both runs of every round.**
The last round's main run checked 220 million SQNs, 18 million queries and 33 million cancels at 180,001 AIR/s + 73,056 ULR/s + 30,003 SRR/s.

| | `f242160` | `b80bd1f` | `6847d6b` | `2dc2fdf` | `f92004e` |
|---|---|---|---|---|---|
| Longest registration at a healthy site, s | 0.85 | 0.84 | 0.88 | 0.82 | 0.85 |
| A paused site: resets at healthy sites; failed AIRs | 10; 7,771 | 0; 0 | 0; 0 | 1; 3 | 4; 0 |
| A destroyed site | 15; 16,180 | 0; 337 | 0; 257 | 0; 525 | 0; 398 |
| A paused agent | 4; 5,794 | 2; 0 | 1; 0 | 0; 0 | 0; 0 |
| Attaches within 100 ms between faults, % | 63 to 92 | 74 to 83 | 62 to 82 | 64 to 81 | 43 to 54 |
| The same with a site dead | 88 | 46 | 71 | 62 | 34 |

Holding cancels back has nearly ended the failed AIRs at a failover, but not every reset. The second round had 8 more when data was held up, and 64 at one machine whose network stalled three times for half a second.

The median attach takes 90 to 105 ms here, so a few milliseconds move the share far. In the last round the hosts stole up to 14% of a server's time and 28% of a generator's. On one idle machine the last three commits time alike. No two ran on the same cluster, so a regression is unlikely but not excluded.

No checker's verdict found a fault in these rounds. Reading what they had let pass did, three times in a row: [an AIR at the onset of a slow disk](ownership-log.md#the-airs-that-already-wait), and then a gap in each of two fixes.

In a lab, the same release passed half an hour of chaos (seed 44, 163 faults) and `audit lab --seed 7` (20 faults). Neither checker bars a subscriber, or sends a PUR, NOR or RDR, so [a separate campaign](late-reports.md#the-last-campaign) did.

Left as they are:

- **A restart, a stalled disk and a split together.** A lane must flush its epoch before its first vector, which promise 1 needs. With flushes of 4 s, the site refuses AIRs for up to 4.6 s, and with 1 s it refuses none. The promise now says so.
- **The destroyed site's few hundred AIRs** fail at the load's own failover. In the last round one agent also shed 9,596 requests then. Single requests were not traced.
- **One import into a new cluster** was slow, and called 8,073 rows "already there". A lab later showed how: with the agent's own node killed or paused, 3,179 and 3,328 of 300,000 rows were counted so, exactly as many as had lost their answers, and every row was stored rightly. Counting them as added would hide a subscriber that really was there, whose fields the file did not set. So the count stays, and the manual explains it.
- One connection stalled for 30 s with its window just under the segment size, as in the sixth run.

## Agents inside the nodes, with 40 million subscribers

Commit `c327deb`, which had the [seal](seal.md), run by a tester that wrote none of it. Each site had two 8-core virtual machines (AMD EPYC), each with a node of 4 shards.
The sites were 60 ms apart by round trip. Four more machines ran `hss load` at the storm's rates, with 3% of racing phones. Twelve imports at a time loaded 40 million
subscribers in 150 s. The storm and the faults each ran once. Processors and the network differ between such machines, and between runs.

### The network by itself

It runs in software on the machines' cores, and pays by the packet. A bare TCP echo of 400-byte messages ran on the four servers of two sites, with 332,000 messages a second
from the load machines, 35,000 from each server to its neighbour, and 15,000 to the other site (30,000 in the second row, from one site). Round trips are p50 / p99 in ms, over the machines.

| Echo | Load to server | Inside a site | Between sites |
|---|---|---|---|
| Idle | 3.4 / 7 | 4.0 / 9 | 60 / 62 |
| 192 connections, written every 0.25 ms, as by the load's defaults | 32 to 43 / 451 to 1,118 | 48 to 472 / 295 to 1,881 | 155 to 368 / over 730 |
| 48 connections, written every 1 ms | 3.5 to 4.6 / 28 to 40 | 4 to 13 / 12 to 121 | 63 to 66 / 108 to 121 |
| A light probe during the storm, on cores shared with the HSS | 5.7 / 62 | 7 to 11 / 32 to 90 | 66 to 67 / 100 to 228 |

The load's defaults would have measured only the network. So the runs had `--mmes 48 --pace-us 4000 --threads 2`, chosen from six settings of the echo before any storm.
**The network is still a limit:** at about the storm's packet rate, its own p99 between sites is over the 100 ms that a whole attach may take. We found no layout of two machines a site that avoids this.

### The storm

Site c was cut off silently from the other sites and the MMEs, 10 s before the ten measured minutes. **No answer was wrong,** among 231 million SQNs, 19 million queries and
28 million cancels. **31.1% of attaches finished within 100 ms, against a goal of 99%.** A trial of 15 s with three sites had 39 to 45%.

| In the ten minutes | A second | p50, ms | p99 | p99.9 | Refused or in doubt, and sent again | Failed |
|---|---|---|---|---|---|---|
| AIR | 179,993 | 15 to 17 | 119 to 136 | 268 to 320 | 69,974 | 0 |
| ULR | 74,989 | 94 to 96 | 258 to 264 | 475 to 490 | 34,925 | 0 |
| SRR | 29,989 | 100 to 101 | 297 to 326 | 528 to 733 | 3,953 | 0 |
| Racing ULR | 2,254 | 95 to 97 | 268 to 283 | 510 to 537 | About 1,400 | **159** |
| Attach | 74,989 | 111 to 115 | 332 to 344 | 578 to 619 | | 0 |

The ranges cover the load machines. The racing ULRs failed in three bursts, and were not traced. The largest came as site a logged peers as held up.

- **The handover** held ULRs for over 200 ms only if they were due in a span of 0.2 s. Site c's MMEs moved after their timeout of 3 s, and in that second **27,488 AIRs failed.**
  By reading, the load gives up when both of its other connections have 1 MiB queued, and each of 48 MMEs carries four times the usual backlog. Single requests were not traced.
  2,953 ULRs and 1,579 racing ones failed too, the last 14 s after the cut. The tail fits the 12 s for which a notice in doubt blocks its MME.
- **The shards were 40 to 54% busy,** while the network's one thread took 84 to 87% of a core. A node had 6.6 GiB resident and at most 7.0 GiB on disk.
- **Half of a node's packets went to its neighbour:** 21,700 segments a second, of 425 bytes on average. That share is ours, and fuller segments would lighten such a network. It was not tried.
- **Young collections took 75 to 93 ms on average up to the storm,** nearly all during the import, by when site a had counted about 1,000 takeovers. In the storm they took 7 to 11 ms, and there was no takeover after the handover.

### Reboots while a site is away

A second load of 740 s followed on the same data, with c away for 12 minutes and suspended. A reboot was a power loss that dropped unflushed writes, then the loss of the witness and the page cache, and a start
2 to 3 s later. No operator acted. Status was read once a second. **No answer was wrong,** among 256 million SQNs, 22 million queries, 30 million cancels and 60,384 checks of take-backs.

| Fault | Serves all, after the fault | After its data was read | Failed AIRs | ULRs, with racing ones | SRRs |
|---|---|---|---|---|---|
| A node of b reboots | 13 s | 3 s | 45,148 | 398,235 | 157,277 |
| All six lose power, and a and b reboot | 22 s | 3 to 4 s | 3,613,618 | 51,918 | 605,258 |
| Site c returns with its old disks | 50 s | Readmitted in 2 s; serves all in 32 s | 85 | 292 | 0 |
| Site a is cut off from b and c, but not from its MMEs | | | 0 | 4,280 | 0 |
| 10 s later, a node of a reboots | Authenticates after 27 s, 18 s before the heal | 1 to 2 s | 765,155 | 160 | 0 |
| The heal, after 55 s | **Never** | | 5,245 | 6,320 | 0 |

The first row's AIRs failed in its first 3 s. Its other failures are those of half the partitions, which had one copy left. The fifth row rests on the seal.

**A node filled its disk with its own log, and stayed full.** The disks had 7.8 GiB, where the manual's sizing asks for 10 GB. After the heal, site a caught up slowly, and served 205 of 256 partitions after 37 s.
The node that had not rebooted then had 4.4 GiB of log, against the usual 3.4, and no room. For the remaining five minutes it served nothing, and the other sites took its callers; 20% of attaches were on time.
A restart after the load freed room for under a second. By reading, only a finished checkpoint shortens the log, and checkpoints stop while the disk is full. Why the log outgrew its limit was not traced.

Untested: an old or empty disk at a survivor, splits that flap, the audit, resynchronisation and provisioning under faults, and more than two nodes a site. Faults were not marked, so the load's check of splits
did not run, and only 1,083 held vectors were checked. The second load would not notice an SQN that repeated one of the first.

## The storm on trunks

Commit `1d93396`. The figures are in [another entry](earlier-releases.md#real-machines). The last storm here had 31% on time, and we did not know how much of that was ours.

| Step, each for about 20 s with 2 to 4 million subscribers | On time |
|---|---|
| One machine a site in place of two, and separate generators with 24 MMEs. Old links. | 85 to 88% |
| The generators on the sites' own machines, with 96 MMEs. Old links, and trunks. | 81 to 91%, and 62 to 85% |
| Trunks, with each shard pinned to a core | 95% |
| And 24 MMEs | 99.1% |
| And the generators' threads pinned too | 99.8% |
| Idle-priority spinners, so that no virtual core halts | 68%, and failed requests. Dropped. |

The last four ran on the same machines as the trunks in the second row. Most of the loss was the set-up's. Most of the bytes are Diameter's, 150 MB/s of answers, which the software network paid for. And the guests' kernel packs threads onto few cores.

What limits the ten minutes:

- **Diameter through that network.** With a third of the MMEs on a separate machine, 82 to 97% were on time. With none, the same machines had 93 to 99.5%.
- **The machine.** The second cluster was the slowest both times, and also in loading: 168 s against 124 and 141. Its generators wrote 12 ms late at p99, twice as late as the others'. Its hosts reported little stolen time, and we did not find the cause.
- **The handover fails ULRs,** most as site c's MMEs move 3 s of requests at once, and about 20 a second for the next 7 s. The first cluster also failed 20 racing ULRs in a spell of 7 s, three minutes later. Single requests were not traced.

The storm is meant to have 200 MMEs. With a generator beside the node, 96 cost four points against 24, so these runs have 48 and 54.

The echo between sites is from a run with the generator's echo beside it. Two other tries had a p50 of 58 to 78 ms and a p99 of 0.3 to 1 s, far worse than the HSS at the same rate. We take that for four new CUBIC connections that had yet to reach
the rate, and did not confirm it.

### Power loss, with the audit

The plan of [another entry](earlier-releases.md#real-machines) ran on `cc57da8` and on `1d93396`, each with agents inside and separate. All 20 of the audit's checks that it tests held in all four runs. On `1d93396` the audit read back 38,000 acknowledged changes in each shape, and the load checked 168 million SQNs.
Registration elsewhere took at most 0.31 s when a site or a node lost power with a majority left.

- **A reboot while a site is away failed AIRs on `1d93396`:** about 5,000 in the 3 s after the first such loss, in both shapes. The load saw none there on `cc57da8`. It was not traced.
- **Most of a start is not the data.** A node had read 2 million subscribers after 3 to 7 s, and its API answered after 7 to 11 s, of which the warm-up is 5.

Untested here: a reboot inside a lone site, splits that flap, and 40 million subscribers under these faults.
