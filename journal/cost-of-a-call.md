# The cost of a request, from socket to shard and back

## Problem

A request cost about 8.5 µs at saturation, and ten times the peak on time needs about 5.5. The plan blamed parsing, encoding and the plumbing of calls, and expected 20% from a fused path with a parser of its own, flat slots and no garbage.

**The changes below save about 9% together by their profiles, so that aim was missed.** The [order of a turn](order-of-a-turn.md) did more for the waits.

## Method

The lab had 2 cores a site, 128 partitions, 100 MMEs and a million subscribers, with a site dead. Its generator had two cores, and could offer no more than about 6.5 times the peak, scaled to four cores.
Other work shared the host, and two sites with the same build differed by up to 7%. So no total shows a change of 1%.

We therefore compared each stage's samples, from async-profiler at 2 kHz. Either the two sites ran two builds at once with turns held to 4 ms, or two runs followed each other. **Each figure is from one such pair.**
A thread that saves time only makes shorter turns, and spends the saving on more `send` calls: they rose from 8 to 13% of a node. The gain is thus capacity, and not idle time.

## The roofline

At 7 times the peak, before any change, a request cost 10.5 µs. The floors are for the benchmark's mix, and are estimates unless they are measured here.

| Stage | Share, % | µs | Floor, µs | What sets the floor |
|---|---|---|---|---|
| `send` and `recv` on Diameter sockets | 11.2 | 1.2 | 0.6 | 11 µs for each of 25 connections in a turn of 4 ms. Half of a `send` is the receiver's work, on loopback. |
| Reading, admitting and calling | 12.7 | 1.3 | 0.3 | About 20 AVPs at 5 ns, and one record |
| Answers and CLRs | 11.8 | 1.2 | 0.2 | Two copies of 600 bytes, and one record |
| Vectors | 5.1 | 0.5 | 0.3 | Five blocks of SHA-256 at 37 ns, and a key schedule |
| The rest of a call at its shard | 10.3 | 1.1 | 0.3 | The misses of slot, row and lane, if they overlap |

Parsing itself was 3%, and had one pass already. The top lines were first touches: of a call's record when its answer came, of a spare record, and of a connection's many small objects.

## What was kept

| Change | Gain by itself, in % of a node's CPU |
|---|---|
| The records of a batch of replies are fetched together, and so are the next 32 spare ones | About 3, and 0.8. The fetches still take 2.2. |
| A plain connection is written without Netty's pipeline | 0.8 |
| One array gives each partition's usual shard | 0.4 |
| One set of readers and names for a thread; a peer's facts in one record; successes counted with no search; no boxed key for a CLR's connection | About 1 |
| KASMEs through OpenSSL, step by step for all vectors of an AIR | About 1.3. Alone, one falls from 245 to 176 ns, and to 125 ns in a pair (`experiments/vectors`). |
| Vectors written into a template | 0.8 |
| Updates are indexed only when a retransmission comes | 1.0 |
| RANDs from AES-CTR | None at first: a call for 16 KiB took about 24 µs, we guess because it was too rare to get the intrinsic. Blocks of 512 bytes were not timed apart. The most is 0.5. |
| One buffer for all reads | Too small to see |

`SHA256_Update` is deprecated in OpenSSL 3, though its default build has it. We load only `libcrypto.so.3`, whose functions stay.

## Whole runs

7544b201 and dfd6c2ed differ by the KASMEs, the template, the index of updates, the read buffer and the early flush. They ran alternately on one core a site, with 500,000 subscribers and 5 s at each rate. No request failed.

| % on time, at this multiple of the peak for four cores | Before | After |
|---|---|---|
| 8 | 90, 100, 95 | 75, 96, 100 |
| 9.6 | 95, 73, 97 | 60, 88, 100 |
| 11.2 | 72, 94, 81 | 79, 97, 100 |
| 12.8 | 87, 19, 96 | 73, 83, 78 |

**They show neither a gain nor a loss.** Both served the last rate at 6.4 to 6.6 µs a request. The gains above therefore rest on the profiles alone.

## What lost

| Option | Result |
|---|---|
| Two of the JDK's hashes in step | 217 against 216 ns. We guess that too many instructions lie between its blocks. |
| Hashing both pads of an HMAC first | 209 against 216 ns |
| Less inlining and no loop optimisations, since the sampled code alone is 350 KB of a cache of 1 MiB | 3% more CPU, from two runs with the sites swapped. That is within the noise. |

## Not built

| Option | Why not |
|---|---|
| A second parser for usual requests | At most 2%, for a second copy of every rule |
| Calls in flat arrays | Their lines would be as cold as a record's. Fetching ahead gave most of the gain, and kept `Call` readable. |
| No garbage | It is 850 bytes a request, of which these stages make about half. A turn of 450 requests streams about 2 MB by our estimate, so the cache would still be emptied in each. |
| No ring for a call to the own thread | Reading a batch from another core is 0.2% |
| Holding a light connection's answers for a turn | By arithmetic 3% of the CPU, for 6 ms of those MMEs' attaches |

## What is left

Of a node near capacity, the kernel takes about 25% for sockets and flushes, and applying entries takes 17%. In these stages no method of ours is above 1%.
The next large steps would be fewer system calls, or fewer partitions for each thread.
