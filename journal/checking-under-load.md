# Checking every answer at a million requests a second

## Problem

A ten-minute storm has 170 million requests and 216 million vectors. Each must be checked, and the generator must not be
what is measured.

## Threads

| Option | Verdict |
|---|---|
| Each thread owns some subscribers, and has its own connection for each MME | 200 MMEs × 3 sites × 16 threads is 9,600 connections, so writes never batch. A CLR may come down any of its MME's connections, so it would cross threads and lose its order against the ULA. |
| Each thread owns some MMEs; subscribers are shared | Every step of an attach needs a lock or a queue. |
| **Each thread owns some MMEs and the subscribers that move among them** | Chosen. 600 connections, nothing shared, and each subscriber's events have one order. Several processes split the same way. A phone meets only its thread's MMEs, which are at all three sites. |

With few MMEs in a pool, a busy phone would often return to an MME that was just cancelled, which the HSS delays on
purpose. So a phone rests for a second between moves, and A-B-A is left to the adversary.

Choosing phones evenly from 40 million makes most ULRs first registrations, which cause no cancel. So seven attaches in
ten are drawn from the phones that have attached before.

## Unique SQNs

A set of all SQNs takes 1.7 GB for one storm, and grows for ever. The highest SEQ of each subscriber and IND is enough:
a vector asked for after a higher one arrived is stale even if it is new. Only answers that cross need a list, and only
while an AIR is open.

## Held vectors

Using held vectors tests only the few that a workload happens to use. The checker judges the cause, an IND that passes
to another MME too soon, which covers every AIR.

## Linearizability

A search over orders is exponential in the open calls, and one subscriber asked 10,000 times a second has hundreds. A
write and the reads that saw it form a group with an earliest end and a latest start; a history is wrong when two groups
must each precede the other. MME names repeat, so a read can have several explanations. It then constrains the others
less, which can miss a violation and cannot invent one. A test runs 5,000 random correct histories to show the second.
A settled subscriber takes 8 bytes.

## False alarms

| Found by | Alarm | Cause, and the change |
|---|---|---|
| Simulator | Held vector | An agent that fails an AIR over leaves an attempt that its first site may still serve. A slow or foreign answer now counts as one more unseen fetch. |
| Simulator | Registered MME left cancelled | The MME's *last* ULR had succeeded, but an earlier one that it gave up took effect after its cancel. That is now excused too. |
| Chaos at a load average of 89 | Split | Sites that already took a second for an AIR shed 4 to 6% during a cut. AIRs no longer count while their site is visibly overloaded. |
| Demo on two starved cores | Straggler | Probably the generator stalled between timing a ULR and writing it. Stalls are now events. Stretching the allowance to the answer was rejected: it would excuse every straggler. |

## Cost

A thread at 47,500 requests a second takes 0.7 of a core: `send` 26%, `recv` 7%, the checker 11%, the SIMs' cryptography
9%. ZGC with a 32 GB limit ran no cycle in 30 s and kept touching fresh pages (0.75 of a core); a young collection each
second keeps the heap under 500 MB (0.70). G1 with huge pages took 0.67, with pauses, which would show as waits. These are
single runs on a busy machine.

## Making it fit beside the goal

The goal on one machine leaves the generator about six cores. At the storm it took 15 µs a request. Unless they say
otherwise, the figures below are for one thread with 20 MMEs and 4 million subscribers, a tenth of the whole, against a
lab with a site dead. Other work on the machine moved the CPU of one build between 5.4 and 8.4 µs a request.

The first guess, that the checks were dear, was wrong. Cost follows turns times connections: the same code took 12 µs a
request at a tenth of the storm, and 6.4 at a tenth of the goal. There, system calls are 40%, the SIMs' cryptography 10%,
and most of the rest is cache misses. It made 2.1 KB of garbage a request, a third of it in the cryptography and the
transport.

| Three alternating runs | Before | After |
|---|---|---|
| Tenth of the goal: cores | 0.58, 0.63, 0.62 | 0.59, 0.55, 0.61 |
| AIR p99, ms | 4.0, 5.7, 4.8 | 4.1, 4.1, 3.6 |
| Tenth of the storm: cores | 0.32, 0.35, 0.31 | 0.39, 0.38, 0.39 |
| AIR p50, ms | 1.6, 1.6, 1.5 | 1.3, 1.2, 1.3 |
| AIR p99, ms | 2.8, 2.8, 2.5 | 2.4, 2.3, 2.4 |

So the aim of 5 µs is missed, and the gain in CPU is within the noise. Fewer system calls would take larger batches, which
would also spare the agents, and so flatter them.

### Tables

Each subscriber had a block of slots that doubled as it used more INDs. All subscribers grow alike, so no one reused the
blocks left behind. Feeding the checker and the SIMs the goal's AIRs directly, on random INDs of two sites, gave this
resident memory in MiB:

| Minutes of the goal | 1 | 2 | 10 | 20 | 60 |
|---|---|---|---|---|---|
| Doubling blocks, 4 million | 754 | 811 | 1,562 | 2,241 | 3,123 |
| Fixed planes, 4 million | 1,615 | 1,639 | 1,639 | 1,639 | 1,639 |
| Fixed planes, 40 million on 10 threads | 13,509 | 13,707 | 13,746 | 13,747 | 13,748 |

| Option | Finding |
|---|---|
| Planes that requests touch first | 5% of the CPU after 30 s, and seconds with an AIR p99 of 40 to 60 ms on a busy host. A first touch cost 1.4 to 5.6 µs a page even on a quiet one, since this virtual machine gives free pages back. |
| **Planes that another thread touches** | Chosen. A run that will restart a site says so, and its planes are touched before the warm-up. |
| All planes at the start | 29 GB for 40 million, most of it never used. Not built. |
| Huge pages | No gain: the two table functions took 9.2% against 10.1%. |
| Narrower slots, with coarser times | They would move the limits of the held-vector check. Not built. |

Hash maps of open calls took 8% in misses. Their keys count up, so an array by the low bits replaced them.

### Pace

A request waits for a turn to leave, and its answer for a turn to be read. One run each, at a tenth of the storm:

| Gap | Generator, cores | One agent, cores | AIR p50 / p99, ms |
|---|---|---|---|
| 500 µs | 0.35 | 0.26 | 1.6 / 2.8 |
| 250 µs | 0.39 | 0.24 | 1.3 / 2.2 |
| 125 µs | 0.39 | 0.25 | 1.1 / 2.0 |

A long gap saves little until a connection has several messages a turn. So the gap follows the work. The first rule, a
quarter of a core, never left 500 µs at this rate; it is now 40%. Ending a wait at the kernel's time of arrival would take
the reads out altogether, but needs a socket layer of its own, and was not built.

### Stalls

Each second's histograms were added up by the last thread to reach them, and now by another. A hash map that grew took
68 ms in one profile, probably for the heap's first touches. `-Xms1g -XX:+AlwaysPreTouch`, with `-XX:PerMethodTrapLimit=0
-XX:PerBytecodeTrapLimit=0` against recompiling, took the worst second's AIR p99 from 26 to 6 ms in one pair of runs.

### Comparisons

One calm phase against one stressed could not resolve 10% of a p99. Twelve pairs, judged by the median and the sign
test, gave intervals of 12 and 13 points for AIRs, and of 50 in a third set, probably from other work on the machine.

"Normal again" was first the last 50 ms with late attaches. At half its capacity a site of one thread has such moments
anyway, so that gave the whole phase. It is now the first undisturbed second.

## An independent audit of both shapes

`audit lab --seed 1` ran on commit daf69b8, once with `--agents inside` and once with `--agents separate`, each beside 30,000 requests a second.
Both shared 18 cores with other work, at a load average of 70 to 107, so restarts took 20 to 35 s and the waits mean little.

| | Inside | Separate |
|---|---|---|
| Marked faults | 31 | 33 |
| Diameter requests of the audit | 1,229,320 | 1,220,458 |
| First transmissions that failed, nearly all at sites that were down, alone or without a majority | 173,473 | 156,765 |
| Repeated SQNs, wrong queries, wrong beliefs, lost changes | 0 | 0 |
| Longest registration of a new phone at a healthy site | 0.51 s | 0.45 s |
| Mistaken waivers, all refused | 9 | 9 |

| Finding | Cause |
|---|---|
| The load found 4 spoiled held vectors, inside. | A lone site restarted once, and its [seals](seal.md) kept it on the same half of its INDs. The seal was then taken out. |
| The audit found 1 more, inside. | Its own mark put a crash at the split before it, 3 s early. By the recorded fetches, the limit for an empty disk covers the vector. The split now has a mark of its own. |
| 5 of 18,021 first transmissions failed with no fault, separate. | All were racing ULRs that got 3002 in the first 0.8 s of traffic, and took up to 0.5 s. Probably the agents took them for held up. Not traced further. |
| With one site out, up to 50 ULRs a fault got 3004 at healthy sites, often 15 s into it. A resize cost 5 to 13. | Probably the 12 s for which an unanswered cancel [blocks its MME](cancels-by-evidence.md). Resumption times only new phones, and misses this. |

Two bugs were planted in the limits that the 12 s rest on: an agent that never limits delivery, and one that ignores a notice's deadline. Random
runs caught neither in 100 s on a busy machine.

On 8ac1ec7, without the seal, both shapes ran again with `--faults wipe_and_crash,restart_in_split,mistaken_waivers,kill_site`. The load found nothing, and
no SQN, query, belief or change was wrong in 391,354 and 396,102 requests. Both runs still exited 1. Each had one refused held vector under the same
wrong mark; judged again with the crash's true time, each falls under "two lost disks". And before any fault, 4 of 8,318 and 3 of 9,726 first transmissions got 3004,
six of them ULRs after 0.6 to 0.9 s. That was on starved cores, and was not traced. The corrected mark has yet to run on a lab.

## Widening the audit

The corrected mark passed on 81b01c0. But the audit had sent only AIRs, ULRs and SRRs, over perfect paths, and it merely noted the refusals in a resize
or a cut, where the manual says that there are none. [Coverage](../verify/audit/coverage.md) now lists the promises, which showed what was missing.

### Bars, purges and reports

| Option | Verdict |
|---|---|
| More registers for the linearizability check: one for the bar, one for the purge | An SRR's answer depends on all of them at once, and a PUR's effect on the MME. Separate orders could each fit while no common one does. |
| One state machine, on long-lived subscribers | Every request with an unknown outcome stays open for ever and doubles the search. The trick that tames this for a register needs blind writes. |
| **One state machine, on new subscribers with short lives** | Chosen. The first state is known, and a life ends after eight steps or three unknown outcomes. |

The model was written from the manual and a digest of the standards, without reading the product's procedures. I expected to bend it on the first run, where
the manual is silent. It needed no change in 113,253 steps. That could also mean that it checks nothing, so a real record of 14,822 steps was doctored:

| Taken out of the record | Violations |
|---|---|
| IDRs; ALRs; CLRs | 45; 179; 510 |
| PURs; NORs; RDRs; changes of the bar | 225; 126; 280; 276 |

One doctored story did slip through at first. A PUR's copy with an unknown outcome excused a missing IDR for ever. The excuse now needs the HSS to show the phone as purged.

### Bad paths without netem

A proxy cannot drop a packet, but all that an application sees of a loss is a delay of everything behind it. So one delay line serves both for the MMEs' paths and between the
sites. It acknowledges bytes at once, and so cannot test the reset after 8 unacknowledged seconds. For a dead path, the MME's own sockets therefore get a filter that drops every packet.

A ULR that the audit's path holds for up to 1.5 s gets that much more allowance, since the manual says that an agent cannot notice it. One that is held longer gets none.

### Narrower excuses for a held vector

| Excuse | Was | Is | Why |
|---|---|---|---|
| A crash before the slot is written, promised for 20 ms | From 20 ms before `hss lab kill` was launched, which takes 1 to 5 s on busy cores | 20 ms before a SIGKILL that the audit sends itself, and only if the slot changed | Watching for the process to end would be late by its teardown, and so too strict. |
| An old disk | All subscribers of the site, until its next wipe | Those of that node | The API does not name a subscriber's node. But a restart changes the half of the INDs, which shows in a vector. |
| Further restarts and MMEs | Counted until the held vector was used | Until the card took the vector that spoiled it | A rarely visited MME holds a vector for minutes, by when something always excused it. |

### A false alarm

In `cut_and_kill`, a ULR that was sent 58 ms before the kill counted against the cut, and never succeeded, since its site was then alone. The check stayed
as it was. The schedule now leaves a second between a split's mark and whatever follows.
In `moving_split`, a site was marked as well at the instant of its heal, and refused 13 SRRs in the next 0.2 s. The mark now waits for the second that the promise allows.

## The wider audit's runs

On e8ac5b4, `audit lab --seconds 1080` ran with agents inside (seed 1) and separate (seed 2) at once, each beside 30,000 requests a second. They shared 16 cores with other
work, at a load average of 46 to 100. That was more load than the cores carried: a restart took 40 s, and each run skipped a third to a half of the kinds. A third run, beside 10,000
a second, played the six that neither had reached.

| | Inside | Separate | The rest, separate |
|---|---|---|---|
| Kinds of fault | 21 of 32 | 17 of 34 | 6 |
| Exit status | 1 | 1 | 0 |
| First transmissions that failed, nearly all at sites that were down, alone or without a majority | 123,089 of 1,310,011 | 190,696 of 1,268,052 | 8,320 of 262,043 |
| Repeated SQNs, wrong queries, beliefs, bars or alerts, lost changes | 0 | 0 | 0 |
| Vectors that the card refused without an excuse | 0 | 28 | 0 |
| Failed with no fault | 10 of 14,791 | 1 of 11,783 | 0 |
| Failed in a cut, on lossy links, in a rolling restart or beside mistaken commands | 22 | Not played | Not played |
| Failed in a drain or a resize | 0 | Not played | Not played |
| SRRs that failed at healthy sites in `loss_and_kill` | 8 | 9 | Not played |
| Longest registration in `loss_and_kill` | 2.66 s | 3.49 s | Not played |

| Finding | Cause |
|---|---|
| With one site dead and 1% loss between the other two, registrations miss their second, and SRRs get 3004 after 1.5 s. | Not traced. SRRs failed in four of the five runs of this fault. Starved cores and the proxy's model of loss may share in it. |
| 28 refused vectors; the five that were read were the hot subscriber's, at one moment. | The audit's own client, it seems. As site a's agents came back, its MME changed to the first agent while answers from the second were 1.3 s late, and so used its vectors out of order. The order on each connection held. It now keeps a connection until that closes, which has yet to run on a lab. |
| Refusals with no fault, or a harmless one. | Many took over 0.5 s, where an agent takes a request for held up, but one took 0.07 s. Not traced. |

An earlier run on 543e4a7, with separate agents and 5,000 requests a second, played all 34 kinds in 40 minutes. No answer was wrong in 2,675,877 requests. It exited 1
for 188 refusals and one registration of 1.9 s.

### With the mended client

`audit lab --seed 2 --agents separate --seconds 150` ran once more on the same product code, beside a sweep. It played nine faults, and no vector was refused beyond the stated limits. It still exits 1:
with no fault, 11 of 18,844 first transmissions failed. Of the five that the report shows, four are PURs that got 3004, and one is a ULR. Every other check that ran held.
