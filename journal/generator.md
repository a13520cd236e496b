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

## A second pass, for twenty times the peak

The aim was 400,000 requests a second from one thread. **It was missed: a thread is full at 340,000 to 400,000, from about 300,000.** The runs had one thread, 18 MMEs and 4 million subscribers against the stand-in.
They had cores of their own on a 2.1 GHz Xeon virtual machine, whose other 20 were overloaded with builds. Each row is one run, and the host's other work changes the cost by up to 60%.

| Step | Offered | µs a request: user, kernel | Wrote late at p99 |
|---|---|---|---|
| Before | 250,000 | 2.69, 0.61 | 6 ms |
| Before | 300,000 | 2.86, 0.42 | 29 ms, and full |
| Answers read by outline, raw words, fewer rows fetched | 300,000 | 2.51, 0.64 | 5 ms |
| The same with the server's cheaper AES calls | 350,000 | 2.49, 0.36 | 508 ms, and full |

Then the start and the end ran alternately, the first two rows with turns of 1 ms. The end includes the server's cheaper AES calls, which the generator shares.

| Offered | Before | After |
|---|---|---|
| 250,000, three times: user µs a request | 3.04, 2.95, 2.45 | 2.45, 2.28, 2.20 |
| 350,000, in a calm minute | Not run | 1.41 µs and 62% of its core, writing 2.3 ms late |
| 400,000, with turns as usual | Served 320,000, and was 3.4 s late | Served 403,000 and 389,000, but was 0.5 and 1.0 s late |

The profile was flat before, and is flatter now. The shares of the thread that each change took away:

| Change | Before, % | After, % |
|---|---|---|
| An AIA, ULA or CLR whose AVP headers are where an earlier one's were is not parsed again | 8.2 | 3.5 |
| The card's highest SEQ is looked for only if Δ or L can apply | 2.6 | 0 |
| Fetching only the answering site's rows | 5.6 | 6.1: no gain that this size shows |

**A stall fed the next one.** After 50 ms without a turn, the checker unpacked every open call into objects, which took longer than 50 ms. It had half the thread in one run. A deferred call now notes how many stalls came before it.

**What stands in the way** is the vectors. Verifying an AIR's takes 1.4 µs alone on this machine, or 0.9 a request, and the sockets take 0.4 at best. The thread is at about twice that floor, and of the rest no part has over 10%.

| Tried | Result |
|---|---|
| The parallel collector, huge pages and compact headers | 2.78 µs against ZGC's 2.69, with pauses of 12 to 45 ms |
| The server's limits on inlining | 2.53 against 2.49 |
| Verifying 20 answers in step: all keys, then all ciphers, then all hashes | 1.47 to 1.37, 1.34 to 1.30 and 1.48 to 1.10 µs an AIR. That is about 4% of the thread, for a second pass over each answer. |
| Making each vector again with the server's code, and comparing | Not tried. A bug in that code would pass. |

A wrong step: making the table of pending requests generic, for the relays, put a cast before the batch's fetch. Each answer then waited for its own miss, which took 3.8% of the thread.

The aim was also more than the machine needs. Twenty threads offer twenty times the peak at 95,000 each. Three times a capacity of 16 is 228,000 each, of which a thread with two thirds refused took 63% of its core.
Neither has been run on twenty threads. On two cores the load now has two threads, where it had one and left a core to the WAN.

That made the WAN wait for a core, and it wrote 1.7 ms late at p99. It now asks for slices of 0.1 ms when the sites have cores of their own, and wrote 0.2 to 0.6 ms late in three later runs at other rates.
Its cost was left alone: a quarter of a core at twelve times the peak.

## Relays

| Option | |
|---|---|
| A thread for each relay, playing its MMEs | A heavy relay carries a quarter of all traffic, which at 16 times the peak is more than a thread can check. |
| The threads share sockets through rings | It spares the kernel, but needs a second kind of connection, with its own handshake and batches. |
| **Real relays on threads of their own, over loopback** | The MMEs, their failover and the checks stay as they are. It costs two more system calls for each MME and turn. |

On two cores, 50 MMEs behind relays took 1.3 cores at 114,000 requests a second, and a relay held messages for up to 3 ms. So rank a run with relays only where the tools have many cores.
A relay first gave a silent site the same timeout as its MMEs did, and sometimes dropped them before they had timed out.

## Millions of phones in the IMS

The checker kept several hundred bytes of objects for each IMS user. Now one that has rested for a second is a word in each of three tables. Waiting that second means that no comparison of times changes.
A synthetic history of 25 million registrations left 30 MiB on the heap, and its one wrong answer was found.

The phones had to be the ordinary ones, on their threads. As an adversary they would have taken 25 million subscribers out of the storm, and no ULR would have met a registered phone.

## Loading, again

Five million subscribers took the three nodes about 35 µs of CPU each, the loader 2 and the WAN 1.5. No thread of the node that was watched ran for more than 40% of the time on those crowded cores.
Two streams to each agent, to cover the end of a batch, showed no gain: 64 and 48 s against 57 and 70, for 6 million.

So the limit is the nodes' cores. Forty million took 98 s on 24 cores, and about 270 s on another day with the sites held to 12. A large lab is now loaded on all cores and then restarted. The restart's cost at that size has not been timed.
