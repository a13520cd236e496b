# The request path, rebuilt

## Problem

On 4 cores a site with a site dead, release 0.6.0 kept 99% of attaches on time up to 1.5 times the peak. The goal is ten times: 950,000 requests a second on 8 cores, or 8.4 µs each with
no slack. A request crossed a socket and TLS between agent and node, waited for three paced turns, and was decoded and encoded at each hop.

## The machine decides what is expensive

A pointer chase on the 32-core virtual machine (AMD EPYC, huge pages), three times in the day, the last with nothing else running:

| Working set | 512 KiB | 2 MiB | 8 MiB | 32 MiB | 512 MiB |
|---|---|---|---|---|---|
| ns a load | 5 to 7 | 15 to 163 | 129 to 167 | 165 to 173 | 187 to 198 |

The 32 MiB of third-level cache is other tenants'. Whatever has left the 1 MiB second level costs 170 ns, so 8.4 µs is fifty misses. We had expected the subscribers' rows to be the misses. Most are
our own small objects: a turn of 2 ms streams over 1 MiB of garbage and socket buffers, so each partition's and each connection's objects are missed about once a turn.
The first touch of a fresh page ran at 17 GB/s twice, and at 300 MB/s once. That mattered for the collector, below.

**Nearly every figure here is one run, beside other work that kept the load average between 15 and 90.** Several runs were thrown away. They show large effects, and cannot rank small ones.

## What was built

| Step | Why | Gain by itself |
|---|---|---|
| The agent on its node's threads, joined by rings of batches; no naps | No socket, TLS or paced turn inside a machine | Not measured apart: the generator was still the limit |
| KASME from two hashes, with no `Mac` | Each key is used once, and setting it up was half the cost | 449 to 243 ns a vector, and 144 bytes of garbage to none (`experiments/vectors`) |
| Hosts decoded once; one numbering of the MMEs for a shard | 64 partitions each had two hash tables of 200 MMEs: 1 MiB a thread | Those look-ups were 3.4% of the profile, and are 1 to 1.4% |
| Entries as bytes from page to link to disk | They were decoded and encoded at each | `Entry.decode` and the record's lambda, 3.0%, are gone |
| Calls and committed entries in batches, their rows fetched together | Misses overlap | Index and row were 4.6%, and are about 4.5% with the fetch itself: **no gain that we can show** |
| Diameter framed in place, and numbers without strings | A buffer for each message, and a string for each IMSI | About 2% |
| One reused record for a request in the agent, in one ring | Six objects, a list and a table of slots | 17% of the garbage. The misses stayed: a record is cold after a round trip, pooled or not |
| Entries for an absent site off the heap | 400 MB survived every collection in the half minute after a site died | Pauses in that time from 200 to 400 ms to 45 to 145, both while overloaded |
| Reading only a file's header to check its key | 256 KiB of each file were read every 2 s | 30 MB of garbage a second |

The rings pass whole batches, which the reader decodes where they lie. Passing the message objects instead would have saved the codec inside a process and nothing between processes, so there would have been two paths.
The first version kept each link's encoder and decoders for life. `isWritable` then took 1% of the profile, which we put down to two threads' objects sharing a line after a collection. They are now new for each batch.

## The collector

Sites of 4 cores, 4 million subscribers, one site dead. Pairs ran side by side on separate cores.

| Collector | 3 times the peak | 5 times | 6 times |
|---|---|---|---|
| ZGC | 95.6% on time | 4.3%, overloaded | 0.1%, AIR p50 76 ms |
| Generational Shenandoah, huge pages | | | 14%, AIR p50 22 ms |
| Parallel, huge pages | 99.2% | 31% just after a step up, and 82.5% | 96.7%, AIR p50 2.6 ms |

ZGC's heap is shared memory, which gets no huge pages by default, and it has no compressed references. We did not separate those from its barriers. G1's one run was spoiled.

We chose the parallel collector, and got two things wrong on the way.

- Its pauses were 100 to 400 ms. They grew with the young generation, so something was surviving: the entries kept for the dead site.
- They were still 60 to 150 ms whenever the old generation grew, because a pause then touches fresh pages. So the generations keep their size. A bulk load or an overload still promotes enough to grow it.

A pause is now 10 to 15 ms, every 2 s in the storm and every 0.8 s at 8 times. It hardly depends on the load, and we have not found out why. It is the AIR's whole tail in the storm.

We also dropped `-XX:PerMethodTrapLimit=0`, under which lambdas were allocated through a slow call. The price is recompilation when the load changes its kind: compilers took 10% of the cores in one overloaded run.

## What lost

| Option | Result |
|---|---|
| Four sockets a turn, with each connection's writes held for four turns (`experiments/short-turns`) | One run said 97% on time against 30%, and we landed it. The 30% had been the heap growing. Side by side at 3, 5, 6 and 7 times the peak it gave 96, 83, 89 and 54% against 95, 90, 84 and 74%. Taken out again. |
| AES from OpenSSL through the foreign function API (`experiments/vectors`) | The key schedule falls from 365 to 101 ns, and 536 bytes of garbage to none. That is about 2% of the CPU, for a library that every host would need. |
| A shorter scheduler slice for the log threads | One run, 64% on time against 11% for its neighbour, with ZGC and near saturation. Worth trying again on a quiet machine. |

## What limited it after the first pass

On a quiet machine, alternately with 0.6.0, the highest rate with 99% on time went from 1.5 or 2 times the peak to 6 in two runs, and to 3 in one whose host was busy. Ten times was served with no failure, 81 and 89% on time.
So a request costs under 8.4 µs there. We had read 11 µs off the busy machine, and had given up on ten times too early: what is missing is the tail, not the throughput. The dips at 4 and 7 times in one run are, we guess, recompilation.

On the busy machine, a request cost about 11 µs at saturation. The profile at 7 times the peak, overloaded, with OpenSSL's AES:

| Share | |
|---|---|
| 15% | `send` and `recv` on 100 Diameter connections. A call takes 5 to 6 µs |
| 12% | Links between sites, the log's writes and flushes, and the poll |
| 13% | Applying entries, which both sites do for every ULR |
| 12% | Calls at the shard, of which vectors are 5% |
| 11% and 12% | Reading requests, and writing answers |
| 8% | Collector, compilers and snapshots |

No method of ours is above 3%, and the top ones are first touches of cold objects. Garbage was 2.2 KB a request before the last three steps, and is about 1.6 KB by the collector's log: 452 MB every 2 s at each site in the storm.
JCE's AES key is the largest part, then the records of messages. The next step is to take those out, which should shorten the pauses and keep the partitions in the cache. Fewer partitions for each thread would do that too, and was not tried.

Beyond capacity the path collapses rather than levels off: more calls in flight make longer pauses, and those leave more in flight.

With 40 million subscribers the storm had 98.7% on time on the shared machine, against 99.7 to 99.99% with 10 million on another host. We do not know how much is the size, the racing phones, the length of the run or the host.

The relay was not rebuilt. Offered 200,000 transactions a second, it collapses to a tenth of that, as 0.6.0 does.

## The second pass: the tail

Ten times the peak was served, and 11 to 19% of attaches were late. Arithmetic put that on the pauses. An attach waits for about eight turns of 2.5 ms, which leaves 20 of its 40 ms. A pause of 12 ms
and the backlog behind it use that up, and two sites each paused every 0.7 s.

### Measuring on a busy machine

The other half of the machine had a load average of 60 to 150 throughout, and the same build gave 85 to 99% on time from one six seconds to the next. A thread that never naps also always fills its core.
So we compared builds side by side, on two labs of 2 cores a site, **with turns held to 3 ms**. CPU time then shows a request's cost at one batch size, and two runs of one build agreed within 2%.

A profiler that is attached late blames the wrong inlined method unless the JVM has `-XX:+DebugNonSafepoints`. Our first profile had 2.7% in a method of one line.

### Why a pause did not depend on the load

The collector's log had 61 MB of survivors in every pause. Whatever lived a few seconds was copied seven times, and at a higher rate each pause just came sooner. Tenuring after one pause left 4 to 6 MB.

What remains is in proportion to what is in flight: about 250 ns of a collector thread for each young object, and the dirty cards of the pooled records. A ULR had ten objects in flight, and an SRR eighteen.

| Step | Gain by itself |
|---|---|
| Tenure after one pause | Pauses from 11 to 5.5 ms, at five times the peak. The old generation then grows by about 0.3 MB a second. |
| AES from OpenSSL, which we had turned down | The key from 1.9 to 0.7% of the CPU, and 24% of the garbage. The load's SIMs gain as much. |
| One record for a ULR at its shard, encoded when sent; one for an SRR's two calls; shared MMEs, centres and profiles; an SRR's row fetched with the others | Four objects for a ULR, and nine for an SRR. Together with the AES, 11.6 to 11.1 µs and 1.3 to 0.8 KB a request. **Pauses fell by a tenth at most**, where we had expected half: the pooled records' cards stayed. |
| No limit on recompilation | One profile in five had 2% in `UncommonTrapBlob`, and as much in the interpreter behind it: a branch that deoptimised every time and was never compiled. We take that for the dips of the first pass. It has not been seen since, which proves little. |

We turned OpenSSL down while garbage seemed only a cost in CPU. It is also the rate of the pauses. Its price is `libcrypto.so.3` on every host. Amazon's Corretto provider, which would have brought its own library, exports no AES function.

### What lost

| Option | Result |
|---|---|
| **The reading thread serves the AIR**, from any shard's rows, under a lock for each partition (`experiments/reading-thread`) | At 3 and 6 times the peak, AIR p50 went from 1.7 and 2.7 ms to 1.6 and 2.4, and ULR p50 from 68.1 and 71.7 to 70.7 and 73.2. One run each, in turn. Each thread then touches 256 partitions in place of 64. That is no gain for an attach, and it costs single ownership, so the rings stay. |
| Each shard pinned to a core; the log threads with it; a slice of 0.1 ms for the log threads | Switched every 6 s under one load. Shards were already moving only 3 to 6 times a second. The short slice cut a log thread's wait for a core by a fifth, which is 10 µs. None showed in any wait. |
| A gap between flushes that grows with the log's rate, to 4 ms | 11.7 against 11.5 µs, and the ULR's median rose by 4 ms. |
| `O_DIRECT` for the log | 56 to 62 µs of CPU a flush against 78 to 83, in a C loop. That is 2% of a node, for aligned frames and a new format. |
| `-XX:+UseCondCardMark`, against threads sharing lines of the card table | 12.1 against 12.0 µs, with two threads. |
| 16 partitions a thread in place of 64 | **11.4 to 10.1 µs**, the largest gain that we found. We kept 256 as the default: the count is fixed for a cluster's life, and 16 nodes of 4 shards need them. The sizing table offers it. |

That last row also says what the path spends its time on. A turn streams about 3 KB for each request through a cache of 1 MiB, most of it socket buffers. So each partition's objects are missed once a turn, however few requests it has.

### What the second pass came to

It did not reach its aim. With 40 million subscribers, alternately with 0.6.0 on an otherwise idle machine, three and six times the peak had 93 to 99.4% on time, and ten times was beyond capacity.
The first pass had served ten times with 10 million, on another day, when 0.6.0 too did better: 84 to 99% at three times the peak, against 49 to 85% now. So we cannot say whether the path has become faster or slower.
Side by side on 2 cores a site, while the host was withholding CPU time, both were overloaded. With paced turns the first pass cost 14.2 µs and the second 14.1. Unpaced, at seven times the peak for 4 cores,
they cost 12.0 and 11.2 µs, and failed 393,508 requests and none. So a large loss is unlikely. A quiet machine should repeat that first.

Three changes for other goals landed on the same path meanwhile, and none was timed by itself near capacity: the gates, the trunks between sites, and checkpoints that write three times as much.
One run in turn, with a million subscribers, put the ULR's median at six times the peak at 71.7 ms with them and 69.1 without.

The misses at three and six times are stalls of 100 to 200 ms, not the 5 ms pauses that we had worked on. Those runs kept no collector log. Candidates are the first touch of memory for the dead site's entries,
which the host served at 240 MB/s, and the log's flushes behind a checkpoint. Every run lay in the first minutes after the site's death. Our own machine could not tell, since its host took a third of the CPU time just then.
