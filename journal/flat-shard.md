# Calls served from their bytes

## Problem

The hop between agent and shard, the row's look-up, the SQN lane and the vectors took 2.5 µs a request of the mix. Sixteen times the peak leaves them 1.0.
A profile with 40 million subscribers showed where, in ns a request:

| | |
|---|---|
| Vectors: their Java frames, and OpenSSL's, which the profiler shows with no caller | 500 and up to 700 |
| Reporting given INDs to the log, and applying that | 260 and 80 |
| Taking a slot, and writing it to the witness and the log | 200 |
| Fetching the calls' rows | 190 |
| A call's, a request's and an answer's objects, and their codec | spread thin |

We had not expected the second row. It came with [the INDs in the log](inds-in-the-log.md), which had not been timed near capacity.

## How we measured

The machine was shared, with a load average of 25 to 110 on 32 cores, and one build's time varied by half from minute to minute. So small gains were judged by
`experiments/shard-cost`, which alternates builds on one thread, here with 24 partitions, a million subscribers and turns of 0.5 ms. Two copies of one build differed by 1.6%.
*The rig* is `hss bench` on one core a site, with two million subscribers and a site dead. Its figures are from single runs.

## What was built

| Step | Gain by itself | Measured by |
|---|---|---|
| Calls are read into reused places, and a plain AIR's vectors are computed into the link's batch | The layer's Java frames, AIRs alone: 2,220 to 1,880 ns | The rig |
| An AIR adds its row to the next report of INDs, and the report's rows are fetched together as it is applied | Making reports: 260 to 10 ns a request. Applying them: 80 to 70. | The profile above, and the rig |
| A waiting SRR is a note in its ticket | Not timed by itself | |
| Two calls to AES an AIR, straight to the cipher's provider | 605 to 545 ns an AIR | `experiments/vectors/Staged.java`, least of 41 rounds, twice |
| 64 calls at once, not 32; one comparison for a row's field | 5% of a shard with AIRs alone, 2% with the mix | `shard-cost` |
| A bit for each plan says whether it has an APN; roamers' agreements are remembered | Before, these took 300 ns a request with 200 tariffs and 5% roamers, and 45 with one tariff. Not timed after. | The rig |

The first step kept the order of all events. Twelve simulator seeds gave the same traces before and after it, byte for byte.

All steps together, in `shard-cost`, for both sites' shards with no agent and no socket. The later build also has the flat log and the flat ULR, which help the last two rows.

| Load | ns a request, before and after | Bytes of garbage |
|---|---|---|
| AIRs alone | 1,690 and 1,200 | 339 and 79 |
| SRRs alone, by number, for phones that are there | 1,620 and 1,220 | 891 and 12 |
| The mix | 2,460 and 1,660 | 588 and 35 |

**The flat AIR has no rule of its own.** `Authentication.hindrance` says what keeps a lane from issuing, to both paths, and both end in `Lane.issue`, which still checks each SEQ.
The SRR has only the flat path, since a replica that does not take it there refuses it anyway.

**Reports of INDs.** A changed row used to be marked, read again to report it, and read a third time to see that the log had it: four misses, none overlapped.
Now a report that the log has taken needs no second look, and one that failed is turned into marks. A busy subscriber no longer costs just one record a round, but a report that passes 4,096 rows is turned into marks too.

## The test of the plan was missed

An AIR alone was to take under 2.2 µs outside the kernel, from 4.2. These are two single runs of the rig, an hour apart, on the crowded machine, where the earlier build took 5.9 and not 4.2.
The generator was late in the first. We got no cores for alternating runs.

| ns an AIR, outside the kernel | Before, at 200,000 a second | After, at 250,000 |
|---|---|---|
| This layer, with the frames that have no caller | 3,100 | 1,800, of which vectors 1,080 |
| The agent | 1,570 | 830 |
| Sockets, polling, timers and the log | 1,190 | 1,090 |
| **All** | **5,860** | **3,720** |

The same ratio gives 2.7 µs for the 4.2. The vectors took twice their time alone, we guess because other work shared the physical core, and the last row grows whenever a thread has time to poll.

## The floor of the vectors

On a Xeon at 2.8 GHz with SHA-NI, through OpenSSL 3.0, for an AIR of two vectors:

| | ns |
|---|---|
| The key's schedule, through EVP | 90 |
| Two blocks of AES, and then eight | 58 |
| Eight blocks of SHA-256, at 46 each | 368 |
| **All** | **516** |

So the product's 545 is at the floor of that library, and two thirds of it are the KASME's HMAC, whose four blocks the standard fixes. In a running node on the crowded machine the same work took 900 to 1,400 ns.

## What lost

| Idea | Result | Verdict |
|---|---|---|
| Each partition's hot fields in one array, valid until a time T | As a bound, we removed all of the AIR's guards and the lane's check. The shard took 100.1% of its time before. | No. A copy that can go stale beside the SQNs would buy nothing. This was the plan's guess. |
| Stages over all 32 AIRs of a batch | 578 ns an AIR, against 552 for stages within one | No. A hash that waits for the last takes 54 ns a block, and one that does not 46. |
| `SHA256_Transform` for each block | 548 against 552 | No |
| Sixteen KASMEs at a time in AVX-512, by the Vector API (`experiments/vectors/Lanes.java`) | 101 to 111 ns a KASME, against about 190. That is 0.1 µs a request. Until it is compiled, one takes 40 to 120 µs. | No. The module is an incubator's, it needs AVX-512 and full batches, and a deoptimisation at the peak would stop the node. |
| A look-up takes the row that the lookahead found (`experiments/shard-cost/guesses.patch`) | 1 to 1.5% of a shard, where the profile had promised 5 | No. We guess that the profile charged it with the end of the lookahead's misses. |
| 48 entries' rows at once, not 24 | 100% of the time before | No |
| Not reading the ring's oldest entry before it is overwritten | Under 1%, as a bound | No |

## What is left

An AIR costs a shard 1.1 to 1.3 µs in `shard-cost`, of which the vectors are about half. Switching parts off gave these bounds, for a load in which nearly every AIR comes from another MME than the last:

| Without | Less time | Why it stays |
|---|---|---|
| Reports of INDs, at two sites | 11%, and 80 of the 86 bytes of garbage | A held vector must outlast a lost disk. |
| A slot's record in the witness and the log | 7% | It must outlast a restart. |

At full size on a processor with 32 MB of L3, fetching rows took 470 ns a request, with the entries' rows, before the batches grew to 64.
That is 70 to 90 ns for each table that a request touches, whatever the lines, which looks like the cost of page walks. We did not confirm that, and [a later look](flat-misses.md) found the pages huge in the guest.
An AIR touches three: the index, the subscriber's row and the lane's. Putting the lane's 26 bytes into the subscriber's row would save one, but a snapshot from another site replaces that row, and must not replace the lane's.
Java has no prefetch instruction, so the misses cannot run behind the hashes either.
