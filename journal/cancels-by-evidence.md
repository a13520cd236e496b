# Cancels by evidence

## Problem

Release 0.6.0 kept [the order of ULA and CLR](cancel-order.md) with half-second deadlines, and [reset a connection](diameter-deadlines.md) that missed one.
A reset cannot recall a CLR that is on the wire: on real machines whose network stalled, 8 of 3.8 million registered MMEs had last heard a CLR. The same
half second made every returning phone wait, and cost any slow MME its connections. The table at the end has both releases under the same faults.

## What ends a copy

| Option | Verdict |
|---|---|
| Longer deadlines, with the same rules | The hold of a ULA is as long as the deadline, and a ULR has 1.5 s in all. |
| Any replica may send; the ULA waits for evidence from all three | A dead site gives none, so every return would wait for the clock while one is away. |
| **One live copy, authorised by an entry** | Chosen. Every replica knows from the log whether a copy may be on its way, and by which route. The usual ULR needs no further entry, since its own authorises the CLR. |

The price is paid where evidence cannot be had. A copy that was on its way when its site or agent died blocks that one phone at that one MME for 12 s, where it
was 0.5 s. We replaced three stories that demanded success at the first try there. They now demand 3004 or success, and success within 12.5 s.

## Keeping it flat

Nearly every ULR owes a CLR. Release 0.6.0 kept a `Delivery`, a ticket, a timer slot and a quiet time for each, and looked its MME up in a catalogue.

| Part | Now |
|---|---|
| A notice | A row of 48 bytes, and a reference to its host |
| A live copy | Three words in a ring by id. Ids rise with the log, so the ring is also the timer. |
| At the sender | Nothing. The copy's id goes to the agent and comes back, and evidence is true whoever logs it. |
| Evidence in the log | 4 bytes, where it was 16 |
| A notice that rests or is parked | One word in a queue, which is checked when it comes out and never searched |
| Delivery on the socket | No system call while the peer answers anything, since an answer shows that all before its request has arrived |

Entries of earlier formats name no serving site, so they authorise nothing. That one fact replays them as they were, with no branch of their own.

## Three things that save a claim

A claim costs a batch and a round trip, about 0.1 s.

- **A route that has gone.** After an MME reconnects or a node restarts, every stored route is dead. The sender may then use any other: no ULA can ever take the dead one,
  and the copy is final anyway once the last ULA is quiet.
- **A site that does not serve.** The entry gives the copy to one of the other two, by any route. Otherwise a third of all cancels would need a claim after a site's loss.
- **An idle partition.** A sender must know a recent moment before the entry existed, and only its own reads and changes give one. A query every half second costs less than
  the heartbeats do. Without it, a quiet site would report nearly every copy as never written.

## Wrong guesses

| We thought | What showed otherwise | Now |
|---|---|---|
| The owner should claim, by any route. | With an MME 400 ms away and 5,000 cancels owed, 7 of 500 returning phones got 3004. Their cancel was live on another site's connection for over a second. | A claim names its route, and the site of the MME's last ULA goes first. A returning MME gets a second to open all its connections. |
| The other sites may join after 4 s. | The backlog took 8 s, and 2 of 500 still got 3004. | They stay out while the first site's copies are being answered. |
| After an unanswered copy that blocked a ULR, rest 12 s so that the phone gets in. | With a frozen agent, 8 of 800 phones' cancels had not come after 22 s. | The long rest begins with the second such copy. A deaf MME's phone then gets in by its fourth attempt. |
| Doubling from one second is a good back-off. | Five throttled CLRs took 27 s, against a story's 16. | Each length is used twice. |
| A repeat should try another route. | It then was not behind its ULA, and needed a further copy after 12 s. | It keeps the ULA's route until that is quiet. |
| A return takes one round trip. | It took two where the phone had been its MME's last in the partition, since the entry's fingerprint was refused. | A fingerprint holds until its id is given away. |

## Requests that are held up

A ULR on a late connection counted as a retransmission, and so failed if the phone had moved in the last 70 s. One lost packet makes a far MME late, and one whose DWAs take
0.6 s never stopped being so. But the agent knows better: the ULR was sent after the last answered request. The proposer turns that moment into an index, and only a later
registration refuses it. Promptness is counted from the connection's fastest DWA. The fastest of the last two was rejected, since a standing queue would become the usual pace.

## Not built

A late answer can show that the order did break, but S6a has no message that undoes a CLR. So nothing is repaired there.

## Measured

`experiments/cancel-order/measure.py` puts real TCP between scripted MMEs and a lab whose sites are 60 ms apart. Its MMEs never retransmit. The machine was a shared 32-core
virtual one with a load average of 60 to 100, so waits are upper bounds. The new code had three runs, as it was mended, and 0.6.0 had one.

| Case | 0.6.0 | Now |
|---|---|---|
| Three-way races at gaps of 0 to 400 ms, 2,100 ULRs | 68 got 3002; p99 605 ms | 0, 0 and 7 got 3002; p99 82, 125 and 386 ms |
| A-B-A by the same connection | p99 593 ms | p99 87, 113 and 172 ms |
| A-B-A through another site | p99 595 ms | p99 218, 252 and 606 ms. In the first run a return after 250 ms took at most 87. |
| An MME reads nothing for 5 s, while 800 phones leave it and half return | 1 reset, 102 wrong beliefs | None; 237, 235 and 237 of 1,200 ULRs refused |
| Its paths lose everything for 2 s; for 5 s | 2 resets each; 18 and 19 wrong beliefs | None; 170 to 184 and 348 to 362 refused |
| Packets held on the wire for 5 s | 1 reset, 10 wrong beliefs, none refused | None; 99 to 131 refused |
| The same with the agent frozen | 1 reset, 17 wrong beliefs, none refused | No reset; 8 cancels late in the first run, and no wrong belief after; 22 to 33 refused |
| 400 ms away, 1% loss, 5,000 cancels owed | 2,324 still owed after 60 s | All came in 5 to 8 s, with no reset. Of 1,000 attaches 7, 2 and at last 0 failed. |
| DWAs take 0.6 s, and phones moved 0.1 s before | p99 602 ms; 33 DWRs to the other, busy MME | p99 74 to 159 ms; 3 to 5 DWRs |
| One CLR answered with 3001; with no result | 24 copies in 30 s; 26 copies and 26 resets | 8 copies each, no reset, and an alarm |
| A site has been dead for a second, and its phones register elsewhere | Not comparable: the lab was starved | None fails; p50 70 to 90 ms |

The third run shared 14 cores with sweeps, and its races did not meet the goal of no failure and 250 ms. We did not trace its seven 3002s. They fit a pause of over 0.5 s, after which ULRs count as held up.
The same build then ran the races alone. None of 6,300 ULRs failed, and the p99 was 75 ms, or 212 for a return through another site. A return after 250 ms took at most 77.
The refusals under stalls are the design at work: those phones return while their CLR is stuck, or their ULR's age is unknown. Release 0.6.0 accepted some of them, and then cancelled them.

The state's work for one notice, from owing it to its evidence, took 150 to 190 ns in a loop over 128 partitions. It allocated 25 bytes, all for the batch. That leaves out the link and the agent.

[Narrow refusals](narrow-refusals.md) traces the failures that were left, and has later runs.

## Planted bugs

Random runs catch nine planted bugs in these rules within 80 seeds. Three more escaped about two minutes of seeds each, so their patches name a story of `EvidenceTrapsTest` instead. So do five in the limits of 2 s and 8 s, since random
runs never freeze a process for 12 s. Two of those at first passed the stories written for them.

| Bug | Story |
|---|---|
| A returning MME's live copy is deleted with its debt | `aRetransmissionDoesNotOvertakeTheCancelThatItsOriginalWentBehind` |
| A retransmission skips the wait | The same, and `aRetransmissionWaitsForAnUpdateOnAnotherRoute` |
| A restarted sender reports "never written" | `aSenderThatRestartsNeitherRepeatsItsCopyNorDisownsIt`, once it restarted the owner. A follower knows from its disk what it has applied, and hid the bug. |
