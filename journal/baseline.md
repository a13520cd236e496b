# The baseline

The tag `baseline` is commit `247c7d3322a9cc11d453ec54e8a1127ecf0844af`. Versions are compared with this command, which plays
the peak load on 1 million subscribers for a minute and kills a site halfway:

```sh
bin/hss bench --kill-after 30s
```

The tag and `72d2a25` ran alternately, three times each, on a virtual machine with 32 AMD EPYC vCPUs that ran nothing
else. Each cell lists the three runs. All six kept every promise, and no request failed outside the handover's 3 s.

| | `baseline` | `72d2a25` |
|---|---|---|
| **Three sites** | | |
| AIR p50, ms | 2.1, 2.1, 2.0 | 2.0, 1.9, 2.1 |
| AIR p99 | 5.6, 4.8, 3.7 | 3.3, 3.1, 6.1 |
| AIR p99.9 | 19.3, 14.7, 7.5 | 5.9, 5.0, 9.7 |
| ULR p99 | 72.2, 71.7, 71.2 | 69.6, 70.1, 81.4 |
| SRR p99 | 69.6, 69.1, 68.1 | 68.1, 68.1, 75.8 |
| Nodes, µs of CPU a request | 71.1, 69.9, 68.4 | 57.0, 55.4, 57.3 |
| Agents | 45.8, 45.1, 43.7 | 41.0, 40.2, 42.0 |
| **Registration resumes, s** | 0.47, 0.52, 0.51 | 0.51, 0.49, 0.51 |
| **Site a dead** | | |
| AIR p99, ms | 3.6, 3.7, 3.9 | 3.4, 3.2, 3.4 |
| ULR p99 | 68.1, 68.1, 68.6 | 68.6, 68.6, 69.1 |
| SRR p99 | 67.6, 67.6, 67.6 | 67.6, 67.6, 67.6 |
| Nodes, µs of CPU a request | 42.6, 42.9, 43.5 | 37.0, 36.4, 35.8 |
| Agents | 34.0, 34.8, 35.3 | 33.2, 32.3, 32.2 |

An AIR takes no wide-area trip, and a ULR or SRR takes one, from every site. In the baseline's first run the p99s at
sites a, b and c were 5.7, 6.6 and 4.8 ms for AIR, 72.2, 72.7 and 71.2 for ULR, and 69.6, 70.7 and 69.1 for SRR.

The clear gain is CPU: 15% less with three sites, and 11% with two. Each version ran with its own defaults, so that
includes the lab's change to three shards. The waits overlap. In the later version's third run the vCPUs waited 34 s for
the host, the most of the six. The storm and the other goals were not run on the baseline.

## At 40 million

The later comparison, at the storm's rates and at ten times the peak, is in `docs/performance.md` of release 0.6.0.
[Tuning](tuning.md#three-shards-were-too-few) has the search for why our waits were the longer ones there.

## Release 0.6.0

On one lab, the AIR p99 during a rebuild was 14.3 ms, where 0.5.0 had had 6.3 on another day. Side by side, three times each, they are alike: 13.1 to 14.8 ms against 0.5.0's 13.7 to 14.6, and 43 s for both. The restart took 29 s against 15. Side by side with 20 million, it takes 12.9 to 15.5 s against 12.6 to 18.2. One AIR failed at the returning site in one of those runs, and its result code was not kept.
The overload, the relay and the bad neighbours overlap with 0.5.0's in every range.

Ten times the peak did worse over ten minutes than with 0.4.0, which had 59.5% on time and failed 4,915 ULRs. The first run had 39% and 843,000 failures. We blamed its used lab, and ran it again in a new one, which was far worse: 1.7% and 64 million.
Just before, the same tests had taken 1,057 s that took 665 s two hours earlier. So we suspect the host, but the two releases did not run side by side, and a regression is not excluded.

Release 0.4.0 restarted in 17 to 18 s without traffic and with 20 million subscribers, against the baseline's 24, and rebuilt in 26 to 27 s against 37.

## Release 0.9.0

One pair of runs of the command at the top, on 16 vCPUs of an Intel Xeon. Each version had its own generator and defaults, and 91b05ed7 had `--racing-percent 0`, since the baseline has no racing phones.
Tests filled the other 16 vCPUs during the baseline's run, and ended during ours, so **the pair flatters 0.9.0**. Both kept every promise. The baseline reports neither stolen time nor lateness; ours had none, and 0.7 ms at p99.

| Three sites; and site a dead | The baseline | 91b05ed7 |
|---|---|---|
| Attaches on time, % | 97.93; 99.95 | 100.00; 100.00 |
| Attach p99, ms | 127; 77 | 70; 71 |
| AIR p99, ms | 22.1; 5.5 | 2.0; 2.2 |
| CPU for a request, nodes and agents, µs | 59; 46 | 45; 39 |
| Failed requests, outside the 3 s after the kill | 0; 0 | 0; 7 ULRs |
| Registration resumes, s | 0.52 | 0.06 |

The peak is far below capacity, so most of that CPU time is wake-ups and syncs.
