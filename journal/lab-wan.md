# Delay and cuts in the lab

**Problem.** The lab needs 30 ms each way and silent cuts between sites, outside the servers' code, for a user who is
not root, at several hundred MB/s.

**Options.**

| Option | Finding |
|---|---|
| Network namespaces with netem | The most faithful, but needs root and a kernel module. Not tried. |
| A proxy with its own port for each pair of site and shard | Triples the ports, and every process file must change when a node is added. Not built. |
| A proxy on the shard's own port, at a loopback address for each calling site | One line (`via`) in each process file, which never changes. Built. |

The delay is constant, so each event loop keeps one queue and one timer, and chunks that are due within 100 µs share a
wake-up and a write.

**Measured**, with 3 proxy threads on a shared 32-core virtual machine, by a one-byte probe beside 48 streams:

| Traffic | Proxy CPU | Late by, p50 | p99 |
|---|---|---|---|
| None | 0.01 cores | 0.56 ms | 0.86 ms |
| 393 MB/s in 8 KiB writes, first 4.5 s | 2.15 cores | 0.31 ms | 1.65 ms |
| The same, next 4.5 s | 2.13 cores | 0.31 ms | 0.47 ms |

A bare 30 ms sleep was 0.22 ms late on that machine, and the probe includes its own two wake-ups. The first idle run
showed 1.1 ms, which looked like a timer rounded to milliseconds. It was code that had not been compiled yet.

**Given up.** The proxy's kernel completes a TCP handshake during a cut, so a caller hangs in TLS instead of in connect.

## Beside busy processes

**Problem.** The goal leaves few idle cores, and ULRs have 10 ms to spare over the round trip.

The probe is 36 streams that each write 2,000 dated bytes every 450 µs, with both ends spinning on cores of their own.
The proxy has six other cores. "Busy" adds six processes there that each work 70% of the time. The first two rows are
ranges of three alternating runs, and the others single runs. In the second, only the event loops had the priority.

| Proxy | Cores | Quiet: late by p50 / p99, ms | Busy: p99, ms |
|---|---|---|---|
| 3 threads, woken by each chunk | 1.42 to 1.50 | 0.10 / 0.22 to 0.23 | 1.16 to 1.24 |
| **2 threads, a nap of 0.1 ms a turn, real-time** | 0.87 to 0.94 | 0.16 / 0.28 to 0.30 | 0.27 to 0.29 |
| 2 threads, woken by each chunk | 1.09 | 0.11 / 0.24 | 1.14 |
| The same, `nice -20` | | | 0.92 |
| The same, real-time | 1.27 when busy | | 0.21 |
| Napping, with a scheduler slice of 0.1 ms, which needs no root | | | 1.08 |
| Napping, with that slice and `nice -20` | | | 0.74 |
| A nap of 0.2 ms, real-time | 0.82 | 0.29 / 0.52 | |

Sleeping and waking took 40% of the CPU, hence the nap. It costs 0.06 ms. The tail was the wait for a core, which only
real-time priority removes. No byte came early in any run.

**A failure.** With real-time priority for the event loops alone, 2 of 18 cold starts stalled for 280 and 440 ms, long
enough to disturb a cluster. We suspect that a loop spun on a JVM thread that it kept off their core. With the priority
on every thread, the worst of 28 starts was 19 ms, as without any.

**Taken back.** The probe measured only the proxy. On slower hosts its priority
[tripled the sites' own p99](tuning.md#the-tail-on-slower-hosts), so it now naps at ordinary priority.
