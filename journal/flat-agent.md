# Precedents and slots in the agent

## Problem

From a Diameter message's bytes to a call's, and back, the agent took 2.1 to 2.3 µs a request of the mix. Its share of 4 µs is 0.8. No method had more than 6% of that.
Every request was parsed, screened, routed, validated and authorised, and then lay in a `Transaction`, an `Envelope`, its Session-Id's array and a `Request`: six or seven cache lines in four objects.

## The options

| Option | Verdict |
|---|---|
| A second, fast parser for the three commands, as in the prototype | Not built. It would hold rights, screening, roaming and each AVP's faults twice, and relays and partners would have been its exceptions. |
| **Keep the general code's verdict, by the request's bytes** | Built. The rules stay where they were, and run once for each gist. Screening, which builds lists and strings, then costs nothing. |
| A keyed hash in place of the comparison | Not built. It would spare a cold array behind relays, but a verdict on rights should not rest on a probability. |
| One slimmer object for `Transaction` and `Call` | Not built. By our count it has five lines where a slot has three or four, and its references dirty the collector's cards. |
| **Slots, unfolded into those objects when anything unusual happens** | Built. Failover, deadlines and refusals are still written once, in `Dispatcher` and `Transactions`. |
| Slots in a ring by call number | Not built. One call that waits for its deadline would stretch the ring to 50 MB. A ring of slot numbers over a stack of free slots keeps the AIRs' slots in the cache. |
| Answers written into the connection's own buffer | Not built. The copy comes from the first-level cache, and what `send` shows in a profile is the first touch of its target, which would stay. |

The one thing beside the gist on which a verdict depends is whether the IMSI is abroad. Its first six digits would have made ten gists of one, so each precedent asks again, and a gist has up to two.

## Each step

[One thread alone](../experiments/agent-alone), with 63% AIRs, 26% ULRs and 11% SRRs by number. The builds ran side by side on four cores of a busy machine. The figures are ns a request in the best of 30 rounds, then the median, then bytes of garbage.

| Step | 50 MMEs, direct | 1,000 behind four relays, with Proxy-Info and DOIC |
|---|---|---|
| Before | 877, 963, 213 | 1,687, 2,095, 786 |
| Precedents and slots | 628, 728, 33 | 1,062, 1,435, 64 |
| A cancel's records reused; a relay's rights kept; digits eight at a time | 586, 713, 0 | 951, 1,405, 2 |
| The connection's last precedent is tried first, in place | 551, 647, 0 | 1,016, 1,188, 3 |

The last step may cost relays a little, since their next request is seldom from the same host.

The next steps were for cold caches, so 1,500 KiB were swept between the phases of each step (`-Dswept=1500`). Each row is one pair of runs, best round and median, and the rows do not compare with each other.

| Step | Direct | Behind relays |
|---|---|---|
| Free slots and the replies' connections fetched together; a success counted from its precedent | 1,099 to 1,074; 1,337 to 1,202 | 2,129 to 1,922; 2,525 to 2,231 |
| A precedent's gist, sender and form fetched together; hashes beside the table | Not run | 1,491 to 1,339; 1,894 to 1,511 |

| Other cases, with warm caches | Before | After |
|---|---|---|
| Three times what the shard takes, direct, for each request offered | 679, 901, 65 | 514, 663, 0 |
| AIRs alone at an isolated replica, where every one is unfolded (the runs were minutes apart) | 568, 753, 161 | 481, 496, 169 |

An overload behind relays took 2,142 before. A gate looked through a thousand backlogs in every step, and each refusal left 500 bytes of garbage. It now looks every 4 ms, and leaves none. That gave 1,417, though with more AIRs in the mix.

## In a lab

Two sites of one core beside a dead one, with 2 million subscribers and 50 MMEs, on a machine whose load average was 25 to 65. Each row is one run of 10 s under the profiler. A higher rate makes larger batches, and the other layers were changing too.

| | Requests a second | The agent's frames, ns a request | Off the flat path |
|---|---|---|---|
| Before | 142,500 | 2,261 and 2,574 | |
| Precedents and slots | 142,500 | 1,648 | |
| All steps but the last | 237,500 | 933 | Under 0.001% |
| The same, AIRs alone; the generator was late | 300,000 | 881 | Under 0.001% |
| AIRs alone, before | 220,000 | 1,445 | |
| AIRs alone, all steps; the generator was late, and p99 was 586 ms, which we did not trace | 220,000 | 919 | Under 0.001% |
| All steps, behind 8 relays with DOIC; the generator was late | 190,000 | 1,638 | Under 0.001% |
| The first three steps and the refusals, with 200 tariffs, roamers, racing phones and the IMS; overloaded, and still compiling | 190,000 | 3,044 | Under 0.001% |

**The share of 0.8 µs is missed, and so is 2.2 µs for a whole AIR outside the kernel.** That took 3.7: 0.9 in the agent, 1.2 in the shard, 0.7 in libcrypto and other code with no Java stack, and 0.9 in the rest, which includes a thread's idle steps. At 220,000 a second it fell from 6.1 to 4.1. This machine is slower than the one on which the AIR had taken 4.2.

## What is left

- The same AIR takes 340 to 500 ns in the thread alone, and twice that in a node, with no method above 7%. We take that for cold code and a shared core, but had no counters to show it.
- Behind relays a request costs about twice as much, since its host's precedent, sender and name are all cold. Only a pass over a whole read, which finds all precedents before it uses the first, would overlap those misses.
- A request that waits at a gate is copied twice and matched twice: about 450 ns more, just when the node is fullest.
- With 200 tariffs, finding a ULA's AVPs by the profile's bytes took 130 ns a request. A short name for the profile in the reply would spare that.
- The IMS's requests have no precedents. Sh's updates cost the most, in DEFLATE and XML.

## What we got wrong

- We expected 150 ns to read and start a request, and it takes 250. What is left has no peak: it is bounds checks, short copies and calls.
- `-XX:InlineSmallCode=700 -XX:FreqInlineSize=120` looked like a quarter of the time in one pair of runs. Side by side it is 4 to 7%, and it stays.
- A first benchmark answered each CLR in a wrong name, and so timed the path of stray answers.
- An index of the open ULRs, as retransmissions need it, would have unfolded every one. It now holds call numbers, and unfolds only the ULR that is repeated.

## How we know that nothing else changed

`PrecedentsTest` gives two agents the same 120,000 random steps: requests with flipped bits, refusals, reloads and deadlines. One's requests are padded, so that none has a gist. Calls, answers and log lines must be equal to the byte.
Two planted bugs, a precedent that outlives a reload and one that ignores the IMSI, are for that test. For each of the first steps, up to the refusals, 150 or 200 simulator seeds had the same length and the same counts before and after.

The planted bug `unmarked-attach-is-a-move` passed its named test, which had no MME that never marks an attach. It now has.
