# One slow node made healthy nodes refuse their own subscribers

**Found by** a reader of the design, and shown by a tester on real processes. Both were models.

**How it showed.** One of a site's three nodes stood still for 150 ms in each 170, at 126,000 requests a second. An MME asked a healthy node only for that node's own subscribers, and over half of its AIRs got 3004.

**Cause.** An agent's thread had one window for all shards. The slow shard's calls filled it, and each of its late probes halved it.

**Fix.** [A shard that lags](../window.md#a-shard-that-lags) gets a window and gates of its own.

The same reader found a second way for one shard to stop another: a thread that [stands in](../stand-ins.md) for a shard inherits any long step of that turn. After a step of over 20 ms, a seat now takes no stand-in for twice that long. The first long step cannot be foreseen.

**Cost.** A request for a lagging shard may be copied and read a second time. Each step of a shared seat reads the clock once more.

**Tests.** `SlowShardTest`, which catches the planted bug `slow-shard-fills-the-window`, and `SeatTest.nobodyStandsInSoonAfterALongStep`. `WindowTest` had demanded that the slowest shard shrink the common window, and now demands that it shrink its own.

**Measured.** In one run each of the tester's case on a busy machine, 0.9.0 refused 108,807 of the bystander's 401,200 AIRs, and the fix none. MMEs of the slow node itself still failed requests until it gave up its work.

Near capacity, three alternating runs each had a site dead, on an AMD EPYC with nothing else. The host stole 16% in the first run before, and under 2% otherwise. They show no difference beyond their spread.

| | Before | After |
|---|---|---|
| 4 million subscribers and 4 cores a site, 8 times the peak: CPU a request, µs | 9.7, 9.8, 9.6 | 9.8, 9.9, 9.7 |
| Attaches on time, % | 24.4, 97.2, 99.3 | 98.0, 94.4, 99.1 |
| 12 times: CPU a request, µs | 6.8, 6.9, 6.8 | 6.8, 6.8, 6.7 |
| Failed AIRs | 583, 90,989, 0 | 0, 0, 0 |
| `hss lab overload`, 2 cores a site: thousands of attaches a second | 140, 176, 185 | 164, 152, 182 |

At 14 times, one run after the fix failed 80,790 AIRs, and its generator could not offer the load either. So this does not show that [the collapse just above capacity](../time-table.md) had this cause.
