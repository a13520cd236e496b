# The order of ULA and CLR

[Cancels by evidence](cancels-by-evidence.md) has since replaced the deadlines and holds of this entry.

## Problem

An MME believes the last thing that it heard, and a CLR carries no version. A CLR that overtakes its MME's ULA leaves two
MMEs that believe they serve. A CLR that arrives after the MME has registered again cancels the winner.

## Who sends

| Option | Verdict |
|---|---|
| The owner sends each copy to the agent | The copy and the ULA travel by different links, so the agent must order them itself. |
| **The replica that answered the ULR sends first, and any other may follow** | Chosen. The ULA and the CLR share one link and one connection, which are in order by nature. |

A record holds one carrier: the site and the connection of its last ULA. A set of carriers was the first plan. It costs
memory in every row for a case that needs two ULRs from one MME, by different ways, within two seconds. That case is now
marked "several", and falls back on time: an early copy, then one that settles after every ULA's deadline.

## How a sender knows that a cancel is still owed

| Option | Verdict |
|---|---|
| A freshness time for each replica, kept up by echoed heartbeats | The CLR leaves 60 ms sooner. A second kind of read, with its own proof. |
| **An ordinary query** | Chosen. Nothing waits for a CLR, and the deadline is simply the query's start plus 500 ms. |

## A, B, A

The first idea was to release A's new ULA as soon as its cancel was settled. That is wrong: a replica that restarts
between the CLA and the settling entry sends a second copy, and the settling entry knows nothing of it. So the ULA always
waits 500 ms from the end of the last notice to that MME. It matters only to a phone that returns within that time.

## Time in a deterministic state machine

Whether a ULR is a straggler, and whether a ULA can still be on its way, depend on time. Each replica notes which index
it had applied at which moment. The owner turns "half a second ago" into an index and writes it into the entry, so all
replicas decide alike, and a replay needs no clock. Times cross links as lower bounds, which only ever refuse more.

A retransmitted ULR has no usable age: its original may be seconds old, and may never have arrived. It is refused if
another MME has registered in the last 30 seconds. The MME then starts a new request, if the phone is still there.
That time is now 70 s, since a failover under the default watchdog of RFC 3539 can take 60.

## Sending without a query

The query before each cancel cost two more messages between sites. It is seldom needed: each query and each change of its own
already shows a replica that it was current when that began. If the latest such moment is within a quarter of the cancel's
deadline, it sends at once, and the deadline counts from that moment. Otherwise it asks, as before.
The profile showed no gain in CPU.
The cancel leaves a round trip sooner.

## What an absent MME costs

A reviewer asked what happens when a third of the MMEs die with their site and stay away. Each subscriber that attaches elsewhere
then leaves a cancel owed. As objects these took 328 bytes at a follower and 617 where a delivery was scheduled, so 13.3 million
would have overflowed the 4 GiB heap at all sites at once. They are now rows of 48 bytes off the heap, and a delivery for a peer
that cannot be reached is parked as its IMSI alone. A peer that is dead behind a live relay looked reachable, and got every copy
over and over. After 5 s without an answer it now gets one a second.

Expiry was rejected: an MME that returns after the limit would serve a subscriber that has left. The operator decides, with
`hss forget`.
