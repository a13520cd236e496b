# Warming a node up

## Problem

Agents give a restarted node its whole share the moment that it serves. In a lab at 30,000 AIR/s,
that second had an AIR p99 of 212 ms, where the detour through another site had cost about 75 ms.
The run had 1,176 busy answers. We suspected cold code.

## Options

- Agents could move their load back gradually. But they cannot tell a cold node from a warm one
  whose link has healed, and the detour costs every AIR a round trip. Not built.
- The node could play attaches against three scratch shards while it reads its disk. This runs the
  real classes, except for sockets and TLS. Built.

## Measurements

One node was restarted repeatedly, under 15,000 AIR/s, 6,000 ULR/s and 2,500 SRR/s. The machine had
32 cores and a load average of 40 to 70 from other work, so these figures are rough.

| Warm-up | Scratch attaches | Worst one-second AIR p99 on its return |
|---|---|---|
| none | 0 | 381 ms |
| 4 s | 6,222 | 111 ms |
| none | 0 | 216 ms |
| 4 s | 13,604 | 79 ms |

A third pair was lost to a mistake in the script. The shards' CPU time in the first two seconds
showed no difference. A first try with 2 s, at twice the rate, showed no gain: on that machine, two
of its three warm-ups ended before their first attach. The 100,000 attaches that end a warm-up early
were reached once, when the machine was quieter.

## Choice

Up to 4 s, beside the replay, and none when a cluster is founded. A node with little data therefore
returns up to 4 s later. If another site is down, its partitions wait that much longer for a quorum.

## Agents too, and over real sockets

Cold agents then [shed AIRs after a reboot](admission.md#cold-agents), and the scratch shards had exercised no socket, TLS or
Diameter code at all. The warm-up is now a whole scratch cluster on loopback, which loses a site and rebuilds it, and both kinds of
process play it for up to 5 s, at a founding too.

Steady p99 was about the same with and without it, as it should be. The evidence for it is indirect: chaos seed 26, which had failed
the split check after a reboot, passes. No pair of restarts with and without it was timed. It costs every start 5 s.
