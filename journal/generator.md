# A generator that is not what is measured

## The problem

Beside 0.6.0 on 4 cores a site, the generator took 16 to 28 µs a request, more than the nodes did. The aim for the servers is
950,000 requests a second on 8 cores, so the generator has to send and check those on about 6, with the WAN.

No server was fast enough to time it against, so `experiments/stand-in` plays two sites from memory. It makes real vectors and
sends real cancels, and every answer is checked as usual.

## The budget

Five threads at 950,000 a second have 5.3 µs for each request.

| Part | µs a request | Can it shrink? |
|---|---|---|
| Verifying 1.26 vectors, with a new AES key for each AIR | 0.9 to 1.0 | Only with other cryptography. |
| A write and a read for each of 200 MMEs, once a millisecond | about 2 | Only by longer turns. A loopback write runs both ends' TCP, and took about 8 µs. |
| All else | what is left: 2.3 | |

So lateness and cost trade against each other. With system calls at that price, turns of half a millisecond would leave nothing
for the checks. Fewer MMEs or connections would have helped most, and were ruled out: they would also flatter the server.

## What was changed

The machine was shared with eight builds and test runs, at load averages of 40 to 75 on 32 cores. Each row is one run of five threads
on six cores, with 200 MMEs. They give the order of the gains, and no more.

| Change | Offered | Result |
|---|---|---|
| 0.6.0's generator | 475,000/s | Served 266,000/s, 17 s late. It was still faulting its tables in. |
| 1. Its own sockets on NIO, in place of the server's Netty pipeline | 475,000/s | 620,000/s while catching up from the same faults |
| 2. Tables on huge pages, fetched 32 subscribers at a time | 475,000/s | Kept up, writing 4 ms late at p99. About 900,000/s while catching up. |
| 3. No objects for a lone ULR or query, no strings, and memory taken before the load | 950,000/s | 945,000/s with up to 2 s of backlog; 4.3 µs of user time at 760,000/s |
| 4. Fetching for a batch of answers, and no objects for a lone AIR | 950,000/s | Kept up; 3.2 µs of user time and 1.7 in the kernel. Step 3, run straight after it, served 700,000/s. |

Step 3 defers the beginning of a call that is its subscriber's only one, and applies it to a reused object when it ends. A shortcut from
word to word would be quicker, but would state the rules a second time. The simulator's counts of every check over 100 seeds
are the same with 0.6.0's checker, after step 3 and after step 4.

## Wrong guesses

- **Fetching when a request leaves.** An AIR is answered within a millisecond or two, so its lines seemed safe in the cache. They were,
  until the generator fell behind. Then turns grew, the lines were gone, and each request cost more just when it had to cost less.
  Fetching when the answers are in hand costs the same at any delay.
- **Touching pages in the background.** On this virtual machine fresh memory comes at about a gigabyte a second, and the workers met
  the same faults: 7 s of stall. The planes are now taken blank before the warm-up, and given their INDs later.
- **Pooling every object.** Of about 750 bytes a request, 43% is the JDK's AES key schedule and its key object, which no pool
  reaches. The rest is transactions and events, at 2 to 10% for each class. The concurrent collector takes 0.15 µs a request,
  so the garbage stayed.

## Collectors

At 760,000 a second, after step 3:

| | User µs a request | Pauses |
|---|---|---|
| ZGC, whose heap gets no huge pages here | 4.3 | 0.1 ms |
| G1, huge pages, compact headers | 3.3 | 11 ms every 4 s |
| Parallel, the same | 3.6 | 30 to 48 ms every 3 s |

ZGC stays. A pause of 11 ms would be the 99.9th percentile of every AIR.

## What is not shown

The aim of writing within 1 ms at p99 was not met. The best was 4 ms, at 475,000 a second, and at 950,000 it was 48 ms. Other work took
the same cores at times, so these are upper bounds, but the budget above leaves turns of about 1 ms at best. A series of all steps side
by side, three times over, was starved of CPU and gave nothing.

## Release 0.6.0 on 4 cores a site

With 40 million subscribers, 2 shards, 2 agent threads and a site dead, for 30 s, under the earlier generator and on the same busy machine:

| Times the peak | Attaches on time | µs a request: nodes, agents, WAN, load | The load wrote late, p99 |
|---|---|---|---|
| 1 | 96.3% | 29, 24, 3, 28 | 3.7 ms |
| 2 | 75.4% | 15, 12, 1, 16 | 11.7 ms |

Neither reached 99%, so these do not give its highest rate. That needs a quiet machine, and `--launcher` to alternate the two releases.

## The WAN

It was left as it is. Under an offered 285,000 requests a second it took 0.2 of a core, and 60% of that in system calls. It pays by the
write and not by the request, so its batches grow when it is busy.

## Loading subscribers

Six million took 21.6 s on 14 cores, and 19.8 s with no wide-area delay, so the round trips are not the limit. The three nodes spent
56 µs on each subscriber, the lab's loader under 4 and the WAN 3. A node's profile is flat, with a quarter in the collector. Nothing in the
lab can gain much, short of writing the nodes' files itself, and it would then no longer test the way that subscribers come in.
A lab that is kept with `--dir` is loaded only once.

## Racing phones

They come on top of the ordinary ULRs, and not in place of some, so that the `ulr` line still shows the rate that was asked for. After
a race the checker cannot know who won, and would keep an object for each such phone. So the next ordinary SRR asks for that phone, which
also checks the winner. Their first run showed the known fault at once: a p99 of 586 ms and 3 failures in 830, with no fault injected.
