# The order of ULA and CLR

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
