# Overload on the flat path

## Problem

The [agent](flat-agent.md) and the [sockets](flat-sockets.md) had been rebuilt, and never run in an overload. The goal is 90% of the capacity's attaches at three times the capacity, no lost quorum, and normal service within 2 s.

## Method

`hss lab overload --cores-per-site 1 --kill-after 0 --subscribers 2000000 --scale 1.8 --warm-up 14s --duration 15s --threads 2`, on four cores of a busy 32-core Intel virtual machine, whose speed changed by a third within a run.
The generator's two cores were full, and it wrote up to 245 ms late at p99.

| Code | Capacity before and after, thousands a second | Offered, times | Attaches a second | % of capacity | Light MMEs attached, % | Normal after, s |
|---|---|---|---|---|---|---|
| Before the flat path (cfb3f76f) | 206, 226 | 2.8 | 54,900 | 92 | 100 | 0.32 |
| | 271, 311 | 2.7 | 71,200 | 90 | 100 | 0.08 |
| The flat path | 300, 417 | 2.2 | 71,500 | **66** | 100 | 0.31 |
| | 509, 520 | 3.1 | 115,900 | **88** | **76** | 0.60 |
| The same, under the profiler, with the second and third trial below | 431, 472 | 2.8 | 100,800 | **84** | 100 | 0.46 |
| With the memory shared | 467, 460 | 3.1 | 106,600 | **89** | 100 | 0.60 |
| | 431, 519 | 2.6 | 96,300 | **73** | 100 | 0.32 |
| The same, with `--doic` | 437, 506 | 2.7 | 108,300 | **87** | 100 | **2.12** |

So about half as many attaches again are completed, but **the goal of 90% is missed**. The share is of the higher capacity, and is lowest where the two differ most.

No run lost a quorum or broke a promise. In `hss lab neighbours`, at 0.6 times the peak with 8 rounds of 2 s, no adversary failed a request or measurably raised a p99, before or after. Its intervals were tens of percent wide.

One site alone, beside two idle ones, left the generator a single core (`--scale 1 --threads 1`, and no `--kill-after`). That cannot offer three times the new capacity, so **this case is not measured at three times**.

| Code | Capacity before and after | Offered, times | Attaches a second | % of capacity | Normal after, s | The generator's p99 lateness, ms |
|---|---|---|---|---|---|---|
| Before | 147, 143 | 3.0 | 40,200 | 106 | 0.46 | 122 |
| Now, with `--factor 1.8` | 259, 173 | 1.8 | 61,100 | 93 | 0.42 | 137 |
| Now | 262, 212 | 2.2 | 39,700 | **60** | **3.75** | **4,391** |

## The bug

While every site is full, AIRs have [room for a second of work](comeback.md). That room was counted in requests, and the gate's memory in bytes. Once the memory is full, everybody is refused.
A thread had never been fast enough for the one to reach the other, though long requests could always have done it. We inferred this from the light MMEs' 4181s, and `aWaveLeavesALightMmeRoomInMemory` then failed in both ways.

A sender now has its share of the memory, as of the places. Sparing light senders at the hard bound would have been simpler, but would have left the heavy ones unfair to each other.

## The cost of waiting

[One thread alone](../experiments/agent-alone), whose shard stops for 40 ms of every 250, takes 940 to 1,000 ns a request, and 740 without the stops. So a wait costs about 250 ns, or a twentieth of a request.

| Trial | Result | Verdict |
|---|---|---|
| Touch the gate's memory in advance | Not built. Blocks are kept, so each page faults once in a process's life. By arithmetic a first hitch of 50 ms pays about 2 ms. | |
| Look for a flood for one subscriber only while the class is late | Reading a request fell from 301 and 296 ns to 269 and 266. | **Kept** |
| Fetch 2 KiB of a backlog at once | Nothing in the thread alone. In a lab's overload, taking requests out fell from 3.1% of the core to 2.9%. | Dropped |
| A larger window, so that fewer wait | Below | Dropped |

What is left is 100 ns to read the cold copy back, 35 to make it and 35 for a second match, so **a hitch still costs more than steady service**.

## The window

Its limit of 2,500 calls was once 25 ms of work, and is now 10. We switched it every 0.6 s within one overload of 70 s, and compared each period with those of 2,500 that lay within 2 s of it.

| Limit | A turn, ms | Calls a second, at each of the two sites |
|---|---|---|
| 1,250 | 7 | -14%, -5% |
| 2,500 | 13 | |
| 5,000 | 26 | +7%, +2% |
| 10,000 | 45 | +17%, +18% |

Those are medians, whose quartiles lie about 20 points to either side. Longer turns make fewer system calls, and this lab's thread has 200 sockets where one of a site's four would have 50.

We built a window that doubles only while it stays full, and it passed the tests. But updates may overdraw the window by a second one, and 10,000 ULRs of 150 bytes are more than a link's megabyte, beyond which a call is refused.
A few percent did not pay for that, or for light MMEs waiting twice as long in each queue. It would need a window that also counts bytes.

## Why the share fell

An answer got cheaper and a refusal did not. In a profile at three times, the Diameter sockets' kernel time was 13% of the core, and our refusals 4%. A third of the refusals are SRRs that come three times.

## Two failures on crowded cores

**A resynchronisation was answered by another site**, which failed `resynchronisationFollowsTheCardAndNobodyElse`: its replay then got the same SEQ on a lower IND, which a card accepts.
In the simulator we stalled one thing at a time during a resynchronisation, 24 times for each length. The flat path sends no more of them away.

| Answered by another site, before and after | Up to 150 ms | 200 ms | 300 ms | 400 ms | 600 ms |
|---|---|---|---|---|---|
| The site's node pauses | 0, 0 | 12, 10 | 12, 12 | 12, 12 | 12, 12 |
| Its disk hangs | 0, 0 | 0, 0 | 0, 0 | 12, 12 | 12, 12 |
| Both other nodes pause | 0, 0 | 0, 0 | 0, 0 | 3, 4 | 8, 6 |

That compares the logic, and not how often real threads stall. The test is unchanged, so a stall of 0.2 s at that moment still fails it.

**A site failed 102 of 102 AIRs in a split**, which is [listed with the starved processes](bugs/starved-processes-fail-requests.md#a-short-split-in-an-overload).
