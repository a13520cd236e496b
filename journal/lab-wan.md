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
