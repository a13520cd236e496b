# The garbage collector

This is the choice up to release 0.6.0. Nodes and agents have since moved to [the parallel collector](request-path.md#the-collector).

## Problem

An AIR should take under 5 ms at the 99th percentile. Subscribers are off the heap, but every request makes short-lived
garbage, and log entries and owed notices live for a round trip or two.

## Measurements

`hss bench --subscribers 2000000 --partitions 48 --shards 1 --agent-threads 1 --scale 0.7 --mmes 50 --kill-after 0`, for
25 s, with the collector given through `HSS_JAVA_OPTS` to every process, the generator included. Each of six 8-core virtual
machines ran all three, in turn and in a different order. The hosts were shared, and one setting varied by a factor of two.

| Collector | AIR p99, ms | AIR p99.9, ms | Nodes' CPU, µs a request |
|---|---|---|---|
| ZGC | 3.0 to 21.0 | 4.4 to 47.4 | 11.0 to 21.9 |
| G1, 4 ms goal, huge pages | 10.8 to 30.0 | 22.4 to 52.7 | 16.3 to 21.4 |
| Generational Shenandoah, huge pages | 5.1 to 24.2 | 9.2 to 52.2 | 15.5 to 23.8 |

An earlier single run had the parallel collector at 25.1 ms, against 20.1 for ZGC and 12.9 for G1, on different machines.

Shenandoah had the lowest p99 on three of the six machines, so it and ZGC were run again on a quiet 32-core machine at the
storm's rate, for 18 s each.

| Collector | AIR p99, ms | AIR p99.9, ms | Nodes' and agents' CPU, µs a request |
|---|---|---|---|
| ZGC | 5.9 | 24.1 | 33.3 |
| ZGC, 1 GiB touched beforehand | 6.4 | 18.7 | 34.4 |
| Shenandoah, six settings | 5.4 to 7.7 | 11.6 once, else 66 to 101 | 34.0 and 36.0 in the two that are like for like |

## Choice

ZGC. No collector saves CPU that we can measure, G1's pauses show in every p99, and Shenandoah stalled for about 100 ms in
five runs of six.

## What mattered more

ZGC's threads were 20% of a node's profile at first. The cause was ours. While a site is dead, each partition kept 8,192
entries for it, which is most of a 768 MiB soft limit, so the collector never rested. And a settled cancel stayed in its
timer list for up to 1.5 s. Half the entries, a 1 GiB soft limit and clearing the list's slot were the fix.
