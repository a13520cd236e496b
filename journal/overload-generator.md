# A generator that can offer an overload

## The problem

Two sites of 2 cores served 545,000 requests a second on 0.7.0. Thirteen times that mix is 5.2 million AIRs and SRRs a second, since a refused attach sends no ULR.
The generator had 8 cores. With 3004 and three transmissions it fell behind at 3 times, and at 13 times it ended about 1.2 million requests a second.

All figures are from a shared AMD EPYC virtual machine, beside builds and tests on its other cores. One build's throughput moved by up to 40% between runs.

## The roofline

| Part | Cost | How it is known |
|---|---|---|
| The kernel, for a refused transmission in large batches | 0.1 to 0.25 µs | Profiles at saturation |
| The kernel, for each write | About 5 µs | 27% of a core at 2,000 turns a second and 31 connections |
| A cache miss that is met alone; one of a batch | About 200 ns; about 20 ns | Shares of a profile. A guess at the cause is nested page tables. |
| Verifying a served request's 1.26 vectors | 0.7 µs | Profile |

A refusal needs the kernel, two visits to its subscriber's row and one object, so its floor is about 0.3 µs. Three transmissions of 5.2 million requests would take up to 4 cores in the
kernel alone, and about as many at the server, which has 4. So 13 times can be offered only to a server whose refusals are not repeated.

## What was changed

The first profile of refusals had 5% in the count of unseen fetches, 5% in the map of pending requests, 13% in fetching vector tables that a refusal never reads, and 9% in the checker's maps of open calls.

1. An AIR touches one row of the checker, and no table of calls. Its caller brings its beginning along again. An attach is one object until its ULR, where it was eight.
   Requests come from prepared bytes. Pending requests lie in a ring. Refusals, timeouts and cancels have their memory fetched in batches. These went in together, so they have one figure.
2. A turn reads for a bounded time, so that a burst of answers does not hold requests up.
3. A connection whose read filled the buffer is read again, and after 100 ms of backlog reading comes first.
4. A phone's state shares the AIR's cache line.
5. `hss lab overload` and `comeback` use the parallel collector, and a thread on every core that the sites leave.

| Step | Setting, one run each | Before | After |
|---|---|---|---|
| 1 | One thread, 28 MMEs, 390,000 requests a second, refused three times | Made 220,000 a second, 6 s late | Kept up, 71 ms late |
| 1, 2 | Seven threads, 10 times the peak served by the stand-in | Wrote 28 ms late at p99 | 2.1 ms |
| 3 | One thread, saturated | Answers lay unread for 11 s | 43 ms |
| 5, the collector | A lab at 13 times, 7 threads | Offered 11.6 times, 1.7 s late | 12.8 times, 0.9 s |
| 4, and the eighth thread | The same | 12.8 times, 0.9 s | 13.0 times, 0.25 s |

0.7.0's generator and this one then ran alternately against the stand-in, with one thread, 28 MMEs and 2.3 million subscribers, under ZGC. Each cell lists the runs in order.
In the last two rows the thread is saturated, and 57,000 requests a second are served.

| | Before | After |
|---|---|---|
| Served, 136,000 a second: µs a request | 6.33, 6.03, 6.04 | 5.37, 5.74, 5.07 |
| The same: written late at p99, ms | 1.85, 6.75, 1.52 | 1.35, 1.42, 1.31 |
| Refused three times: µs a request | 3.45, 3.20, 3.84 | 1.79, 1.50, 1.91 |
| Refused once: µs a request | 1.64, 1.38, 2.00 | 0.99, 0.83, 0.80 |

The first row moves little because a thread with time to spare takes more turns, and a third of it is system calls.

## Where it stands

| Goal, on 8 cores | Result |
|---|---|
| 950,000 a second served and checked, under 2 ms late at p99 | Served on 4.9 cores, but 2.3, 2.4 and 3.5 ms late. The stand-in, on 4 cores, stalled in the last two. Reads were then cut from 128 to 32 KiB, which has run only on one thread. |
| 13 times 545,000 | Offered in full, with AIRs refused once and SRRs three times, but 0.25 s late at p99. That is over the limit of 100 ms, so the run still says that it ranks nothing. |

At 13 times, the collector pauses for 30 to 125 ms every 2 s, to copy the requests that wait. At 5 times the generator was 79, 110, 159 and 301 ms late in four runs, with cores to spare and, where they were logged, pauses of
13 ms at most. That is not traced. The first touch of socket buffers and recompiling at the onset are the suspects. Reusing the attaches' objects is the next step for the pauses, and is untried.

## What failed

- **Bounding reads alone.** With 128 KiB for each connection and turn, a saturated thread went on sending while its busiest MME's answers lay unread for seconds.
- **Reading for twice the time of sending, in place of three times.** Near saturation the thread was 395 ms late against 41, in one pair of runs.
- **Raw addresses in place of the memory segment.** The profile blamed the segment's accessor for 6%. With that gone, the same time showed at the next allocation, and nothing was gained.
- **Deeper inlining and no uncommon traps.** 0.9 million requests a second against 1.3.
- **Judging unread answers by their p99.** A server that stalled for 280 ms sent a burst, which took 84 ms to read, and the run then excused the server. The median is judged now, and the p99 at ten times the limit.
- **Counting the attaches that were due in the overload.** Those served after it counted as useful. They are now counted as they end.
- **Attaches and lone AIRs as two streams.** Each write began with the attaches, and an overloaded agent takes the first of a write. One run thus showed 53% of the attaches and 40% of the requests. They are mixed now.

The delay proxy took under 0.2 of a core in every run, and was left alone. So was the SIMs' cryptography, which is the server's code too.

## The checks

A history of 2.1 million checked answers, from this generator, gave the same count for every promise under 0.7.0's checker. The load's and the checker's planted bugs are still caught,
and so were the four of the simulator's that were run, all about INDs.

A 5012 stays a wrong answer unless `--busy-code` names it, and it must then have no effect. Accepting it always would have weakened that check.

## Naming a starved host

Stolen time misses other work on the same cores, and the machine's pressure figure includes cores that the lab does not use. Each thread's `schedstat` has its own wait for a core, so that is what a run reads.
The demo, on two cores beside twelve busy loops, named every phase, with waits of 12 to 18 times the running time. It broke no promise in that run. A broken promise still fails a run, since starvation explains only the late ones.
