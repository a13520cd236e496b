# The takeover

## Problem

When a site died, registration stopped for 0.5 s. In the simulator, with a ULR every 10 ms, the longest waited 0.77 s. Below, *d* is one
crossing, 30 ms.

| Step in 0.6.0 | Time |
|---|---|
| The owner's silence | 400 ms |
| Pre-vote, and vote | 4 *d* |
| The new term's first entry is committed | 1 to 2 *d*, and 2 more if the voter's log is shorter |
| Only now is it known that the changes sent to the dead owner are lost. They are sent again. | 2 *d* |

The last row was the surprise. The changes that wait longest are not those that were never sent, but those that were sent into the silence.

## The floor

After the time *T* to notice, a vote must cross to the winner, and its entries must cross back. The voter can then answer, since an entry on
two disks is committed. The winner needs the acknowledgement. That is *T* + 2 *d* and *T* + 3 *d* from the owner's last message. The longest ULR
was sent 2 *d* before that message arrived, and just missed it.

The two must also agree who votes for whom, which takes one more crossing. After a silence that crossing can overlap *T*. After a closed
link *T* is nothing, and it cannot.

*T* is bounded from below by what is not a death. A pause of 50 ms, 20 ms of jitter and the gap between heartbeats make 100 ms. TCP mends a lost segment in a
round trip and a quarter, plus the wait for the next segment. So *T* is two round trips, 120 ms.

| | Registration stops, at the winner | Longest ULR |
|---|---|---|
| Kill | 4 *d* = 120 ms | 6 *d* = 180 ms |
| Silence | *T* + 3 *d* = 210 ms | *T* + 5 *d* = 270 ms |

Ticks of 10 ms and three flushes come on top.

## What was built

- **The links notice, not the partitions.** Shards send each other a heartbeat every 20 ms. The log's own, one for each partition, stay at 50 ms.
- **`Orphaned` is an unasked pre-vote.** A follower sends it to the other after *T* − *d* of silence, at a closed link, or when the owner resigns. It has the end of its log.
- **The worse placed of the two votes unasked**, as an owner does in a handover. The longer log wins, then the fitter disk, then the partition's order of sites.
- **What waits goes behind the vote.** The winner appends a carried change unless its log already has it. A copy at the old owner can then never be
  committed beside it, since a log with the new copy has the winner's log before it. A carried change is never declined: the old copy could still win.
- **The vote says where the voter's log ends**, which spares a rejection.

The election at 400 ms stays, for a replica that is recovering, a suspended site, a lost vote, and an owner that was heard only through the third site.

Simulated, 28 to 32 ms each way, 12 runs each. No request failed in any. The cells are the longest ULR and SRR, in ms.

| | Before | After |
|---|---|---|
| Kill | 772, 767 | 211, 211 |
| Power loss | 764, 722 | 282, 277 |
| Silent cut | 768, 723 | 282, 282 |

The parts were built together, so their separate gains are the arithmetic above, and not measured.

Not taken: lowering the election's timer. The call time was derived from it, the quorum check and the patience for slow votes use it, and it would have
saved none of the crossings. The call time now has a formula of its own, with the same values.

## False takeovers

Both followers must lose the owner at once, so we guessed that loss would hardly ever cause one. The simulator got a model of TCP's repair, and showed otherwise
for *idle* links, where the next segment comes late and a repair takes up to 180 ms. With 1% loss and 20 ms of jitter:

| | New terms in an idle hour | In 6 minutes under load |
|---|---|---|
| *T* = 120 ms | 60 | 1 |
| **A link that came back from 90 ms of silence gets a round trip more, for 10 s** | 0 | 0 |

No request failed either way, since carried changes make a false takeover as harmless as a handover. The price is 60 ms more for a silent death on a link that is lossy,
or whose process has just paused. The model loses messages and not packets, and has no congestion window.

A follower counts silence on a clock that stops during its own pauses. Otherwise a stall of one machine that holds all three sites would look like a death.

## A disk that turns slow

A resignation now takes the same quick way. That mended disks that stop, but not those with flushes just under the 0.3 s of a stall: a ULR waits
for the flush under way and then for its own. Lowering the limit, or applying it to the wait, would make three like disks all stalled. So heartbeats say whether the sender
has just finished a flush in under 50 ms, and a wait of 0.25 s counts as a stall only while both other sites say so.

The longest ULR at any site, in ms:

| Flushes | Before | Quick resignation | And the comparison |
|---|---|---|---|
| Owner, 2 to 4 s | 634 | 494 | 494 |
| Owner, 0.3 to 0.6 s | 628 | 763 | 544 |
| Owner, 0.16 to 0.32 s | 894 | 720 | 547 |
| Owner, 0.1 to 0.2 s | 454 | 456 | 467 |
| Follower, 2 to 4 s | 496 | 496 | 446 |
| Follower, 0.16 to 0.32 s | 784 | 780 | 443 |

Two rows miss 0.5 s. These runs have one partition, so the other disks are idle until the slow owner sends them something, and their word comes late. With many
partitions they should always have something to flush; that was not measured.

## One detector, one table

Three classes each judged a link by its heartbeats, and only one allowed for its own pauses. They now share `Contact`. `Timings` asserts its relations when it is made.
The first version asserted that a ULR which waits through a takeover is no straggler. That is true only for round trips under 120 ms, and stopped any process
with a longer one. A test now makes the table for every round trip that a cluster file allows.

## On a lab

A kill and a silent cut were run at a fifth of the peak, with 100,000 subscribers, on a machine with a load of about 90 for 32 cores. ULRs had a p99 of 170 to 180 ms before any fault,
so those runs do not time the takeover. No promise was broken, and no AIR or SRR failed for good at a healthy site. After the cut, the longest ULR at a healthy site took 461 ms.

The sweep does not notice a carried change that is appended twice, in 1,200 seeds. `raft`'s `TakeoverTest` is what guards that.

## The requests that move after a silent death

At the storm's rate, with 40 million subscribers, one run had an attach p99 of 522 and 692 ms at the healthy sites, against a goal of 300. Its generator was 159 ms late. After a kill it is 142 to 152 ms.

The dead site's MMEs time out together, and move 3 s of requests, which is 285,000. Two sites that can serve about 900,000 a second have 600,000 to spare, so by arithmetic the burst keeps them full for half a second, a twelfth of the time that is measured.
Hosts take equal turns meanwhile, and a turn may take 50 ms, of which an attach needs several. To keep the healthy MMEs under 300 ms, retransmitted requests would have to give way to new ones, and leave the turns short.
That was not built. On one core a site, a lab had such waits with no fault at all, and could not have shown a gain.
