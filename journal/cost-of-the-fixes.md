# What the fixes after 0.8.0 cost near capacity

We ran b8874675 (0.8.0) and c6f48d39 alternately, on a virtual machine with 32 AMD EPYC vCPUs:

```sh
bin/hss bench --subscribers 4000000 --shards 4 --cores-per-site 4 --kill-after 0 --racing-percent 0 --scale 6 --then 8 --warm-up 20s --duration 12s --sweep 500
```

Each cell lists the runs in order. No run broke a promise, and no measured AIR or ULR failed. The last run of the fixes fell too far behind to go on to eight times.

| Times the peak | Code | % on time | ULR p50, ms | CPU time stolen, % |
|---|---|---|---|---|
| 6 | 0.8.0 | 88.9, 98.8, 31.0 | 74, 74, 99 | 4.6, 11.6, 44.3 |
| | Fixes | 94.3, 56.2, 39.5 | 79, 90, 95 | 9.7, 23.6, 17.9 |
| 8 | 0.8.0 | 75.3, 74.6, 7.4 | 82, 84, 107 | 6.8, 14.5, 36.6 |
| | Fixes | 49.3, 36.2 | 91, 94 | 12.3, 9.6 |

The host stole so much that these runs rank nothing, and the generator wrote 1.7 to 6.9 ms late at p99. Still, at like rates of theft a ULR took 5 to 10 ms longer with the fixes, and far fewer attaches were on time at eight times.
Our guess is the second sync of each batch, for its receipt. That was not timed by itself. The fixes stay, and the runs need repeating on a quiet host.

A rolling upgrade from 0.8.0 to 4bffdc7d, its rollback, and the upgrade again with finalizing failed none of 751,494 requests, at 1,900 a second.

## Again, on a quieter host

The same command, with 7b60357d for the fixes. No run broke a promise, and no measured AIR or ULR failed.

| Times the peak | Code | % on time | ULR p50, ms | CPU time stolen, % |
|---|---|---|---|---|
| 6 | 0.8.0 | 81.7, 99.7, 99.3 | 80, 70, 71 | 21.4, 0.2, 2.6 |
| | Fixes | 96.6, 95.4, 99.5 | 76, 76, 72 | 0.7, 1.3, 0.1 |
| 8 | 0.8.0 | 66.9, 97.5, 81.7 | 84, 72, 78 | 8.1, 0.1, 1.3 |
| | Fixes | 76.6, 55.5, 97.0 | 81, 88, 74 | 0.2, 3.1, 0.0 |

The first run of 0.8.0 ranks nothing, since its load could not be offered. In the others the generator wrote 0.8 to 1.4 ms late at p99.
The quietest run of each differs by 2 ms, and by half a percent of the attaches. With a little theft the fixes did clearly worse. We have not traced why.

The rolling upgrade, rollback and finalizing, to 4188bc1c, failed none of 755,006 requests.

## The fixes and features after 0.8.1

Roaming rules in the AIR, the log's copy of the INDs, holds of texts and the new serving nodes all touch the way of a usual request. They were merged before they were timed, and then timed together.
The command is the one at the top, on 85786d9a and 294c6900 in turn, on a 32-core machine that ran nothing else.

| At eight times the peak | 85786d9a | 294c6900 |
|---|---|---|
| CPU time of the nodes, µs a request | 10.2, 10.4, 10.4 | 10.3, 10.4, 10.4 |
| Attaches on time, % | 26.0, 91.7, 90.1 | 32.5, 34.3, 96.8 |
| CPU time that the host stole, % | 16.0, 0.7, 0.3 | 14.3, 6.7, 0.1 |

No run broke a promise. The three in which the host stole over 6% rank nothing, which leaves one valid run of the new code. The nodes' cores were full in all six, so their CPU time says little. These runs show no loss, but could hide a small one.

## The fixes after 0.9.0

a6a05366 and 34337ea0c ran alternately at full size, on a Zen 3 with nothing else, in steps of 15 s. No run broke a promise.

| Times the peak | 0.9.0: % on time | µs a request | The fixes: % on time | µs a request |
|---|---|---|---|---|
| 8 | 87, 98, 98 | 9.4, 9.9, 9.8 | 85, 78, 99 | 10.1, 10.0, 10.0 |
| 10 | 80, 80, 95 | 7.8, 8.1, 7.9 | 96, 63, 81 | 8.0, 8.2, 8.2 |
| 12 | 85, 27, 99 | 6.7, 6.9, 6.4 | 79, 23, 20 | 6.8, 6.9, 6.9 |

The host stole up to 11% in the fixes' second run, and otherwise 1.8% at most. The fixes took 2 to 4% more CPU time at the median, and had fewer on time at 12 times in every pair. The runs' own spread is larger than either.
