# Checking every answer at a million requests a second

## Problem

A ten-minute storm has 170 million requests and 216 million vectors. Each must be checked, and the generator must not be
what is measured.

## Threads

| Option | Verdict |
|---|---|
| Each thread owns some subscribers, and has its own connection for each MME | 200 MMEs × 3 sites × 16 threads is 9,600 connections, so writes never batch. A CLR may come down any of its MME's connections, so it would cross threads and lose its order against the ULA. |
| Each thread owns some MMEs; subscribers are shared | Every step of an attach needs a lock or a queue. |
| **Each thread owns some MMEs and the subscribers that move among them** | Chosen. 600 connections, nothing shared, and each subscriber's events have one order. Several processes split the same way. A phone meets only its thread's MMEs, which are at all three sites. |

With few MMEs in a pool, a busy phone would often return to an MME that was just cancelled, which the HSS delays on
purpose. So a phone rests for a second between moves, and A-B-A is left to the adversary.

Choosing phones evenly from 40 million makes most ULRs first registrations, which cause no cancel. So seven attaches in
ten are drawn from the phones that have attached before.

## Unique SQNs

A set of all SQNs takes 1.7 GB for one storm, and grows for ever. The highest SEQ of each subscriber and IND is enough:
a vector asked for after a higher one arrived is stale even if it is new. Only answers that cross need a list, and only
while an AIR is open.

## Held vectors

Using held vectors tests only the few that a workload happens to use. The checker judges the cause, an IND that passes
to another MME too soon, which covers every AIR.

## Linearizability

A search over orders is exponential in the open calls, and one subscriber asked 10,000 times a second has hundreds. A
write and the reads that saw it form a group with an earliest end and a latest start; a history is wrong when two groups
must each precede the other. MME names repeat, so a read can have several explanations. It then constrains the others
less, which can miss a violation and cannot invent one. A test runs 5,000 random correct histories to show the second.
A settled subscriber takes 8 bytes.

## False alarms

| Found by | Alarm | Cause, and the change |
|---|---|---|
| Simulator | Held vector | An agent that fails an AIR over leaves an attempt that its first site may still serve. A slow or foreign answer now counts as one more unseen fetch. |
| Simulator | Registered MME left cancelled | The MME's *last* ULR had succeeded, but an earlier one that it gave up took effect after its cancel. That is now excused too. |
| Chaos at a load average of 89 | Split | Sites that already took a second for an AIR shed 4 to 6% during a cut. AIRs no longer count while their site is visibly overloaded. |
| Demo on two starved cores | Straggler | Probably the generator stalled between timing a ULR and writing it. Stalls are now events. Stretching the allowance to the answer was rejected: it would excuse every straggler. |

## Cost

A thread at 47,500 requests a second takes 0.7 of a core: `send` 26%, `recv` 7%, the checker 11%, the SIMs' cryptography
9%. ZGC with a 32 GB limit ran no cycle in 30 s and kept touching fresh pages (0.75 of a core); a young collection each
second keeps the heap under 500 MB (0.70). G1 with huge pages took 0.67, with pauses, which would show as waits. These are
single runs on a busy machine.
