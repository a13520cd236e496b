# The ownership log

## Problem

A ULR must be on disk at two sites, and an SRR must see it from any site, both in one 60 ms round trip. With ordinary
Raft a request that arrives at a follower's site takes two: to the leader, a quorum trip, and back.

## The rule that saves the trip

Of three replicas, the owner and one follower are a majority. So a follower that has an entry of the current term on
disk, and knows that the owner has too, knows that it is committed.

| How the follower knows | Cost |
|---|---|
| The owner sends at once, and a second message says that it has flushed | The two flushes overlap. Two more messages for each entry, and a durable index that must be forgotten at each term. |
| **The owner sends only what it has flushed** | The flushes are in series, about 1 ms more. No extra message and no extra state. |

The second was chosen: the budget is the round trip plus 10 ms, and a whole class of bugs goes with the missing state.
It also makes a query simple. The owner's durable index is the most that any follower can have acknowledged.

## Other choices

- **A handover is a vote.** The owner raises the term, votes for its successor, and sends that vote behind its last
  entry. The successor's own vote makes the majority, so it owns the partition one one-way delay later. Raft's
  TimeoutNow needs a drain and an election: two more round trips during which requests wait.
- **Sites stand for election in turn**, in an order that differs by partition. Votes seldom split, and a dead site's
  partitions go half to each survivor.
- **A peer's state arrives through the write-ahead log**, chunk by chunk. Writing it as a file and swapping it in would
  halve the bytes written in a rebuild, but needs its own ordering against the log, the witness and crashes.
- **Generations are a count and 32 random bits**, and are granted by compare-and-set. A wiped replica cannot remember
  which numbers it has tried, so a plain count could be chosen twice. The compare keeps a stray request from an
  abandoned try from unseating the try that succeeded.
- **A waiver is a generation too.** The waived site may have applied entries that the survivors never saw. When it comes
  back it finds its generation superseded, drops its data and recovers from empty.
- **Heartbeats are for each partition**, 20 a second, and share writes. That is about 20,000 small messages a second in
  the whole cluster, however many nodes there are. One heartbeat for each link would save them, but would need a way to
  wake a quiet partition.
- **A move to another node is a recovery** at that node. No membership change is needed. But two sites moving the same
  partition at once would drop two of its three copies, so the right to move is taken through the log.

## A wrong guess

To speed up a takeover, a replica that saw a candidate with a worse log stood at once. The first random test found a
livelock at its 242nd seed: two replicas with diverged tails unseated each other for over 100 terms, each with the third's
vote, before either could repair the third's log. Only a pre-vote may now provoke that.

At its 4,371st seed the same test had a site's only process told that it was superseded. The first guess was that a
report had passed on a generation that was never granted. That can happen, and reports now carry granted generations
alone, but the seed still failed. The trace showed the test at fault: it restarted a rolled-back disk as vouched for
before the recovery note was flushed, which the witness never does. The test now models that. Read the trace first.

## Lost forwards

A forward was sent once in a term, which made "at most once" free. The independent audit showed the price: when one link
between sites failed, the ULRs already in it waited 1.5 s and got 3002, although the third site could have carried them.
An overdue forward is now sent again, and the owner remembers each follower's last 1,024 ids. A fence through the log,
after which the follower could safely resend, was the alternative. It would have cost another round trip.

## Shorter entries, and more of them

A node that restarted in the storm took 99 s to serve, because 4,096 retained entries lasted only 14 s and it was then sent whole
partitions. An entry carried its MME's name, realm and number, and each answered cancel had an entry of its own.

A ULR's entry now names an MME that the partition knows by a fingerprint. If the name has gone by the time it applies, the entry
does nothing and is proposed again in full. Cancels that end within 50 ms share one entry. Retained entries are packed into
pages, and a partition keeps 16,384.

We also expected less CPU, and saw none. About a quarter of a node's time is cache misses in the index, the row and the lane's
counter, which no shorter entry avoids. Prefetching a batch's rows might save 8% of a node. It was not built.

## Resigning behind a stalled disk

On real machines, a disk held to 20 operations a second kept ULRs at the *healthy* sites waiting for 1.1 s. The owner noticed after
0.3 s and handed over, but a handover is a vote, and a vote waits for the very disk that is slow. Simply falling silent would take
0.3 s, the election's 0.4 s and four round trips: about 0.95 s by arithmetic, with no slack. So the owner sends `Resigned`, which
needs no flush because it only moves its followers' timers forward. It does so only while both followers are fit. With one, the
election needs the slow disk anyway, and its longer log would win and resign again for ever.

It has a price. In the simulator, with flushes of 0.18 to 0.35 s, a takeover by resignation took 0.57 to 0.68 s where the handover
took about 0.4, and one ULR failed in 7 of 12 seeds. The bound for a disk that stops altogether was judged the more important.

### The AIRs that already wait

A new subscriber's AIR waits for the log, so it must leave a site whose disk stalls. The agent used to see to that: when a replica announced that it lagged, it asked again for every AIR older than 20 ms, guessing that those were the ones that waited.
On real machines one AIR got 4181 after 1.5 s, 0.4 s into a slow disk. An AIR that reaches the node just before the stall is noticed is too young for the guess, and no second announcement comes. The test had sent one AIR, at one moment. With one every 10 ms it failed at once.

Asking again for every AIR would spend SEQs on all that are merely in flight. So the node, which knows which calls wait, now sends them on itself, and the agent's guess is gone.

A reviewer found that the first version still queued new calls behind a lane that could not open, and refused all after the 4,096th. Every wait now begins with the same check. The next reviewer found the price of that: the lane then stayed shut, and a later split
refused 4,458 of 12,000 AIRs with flushes of 4 s. A call that is sent on now still begins the lane's opening.

## A disk that is slow but not stalled

One run on real machines had a registration of 4.87 s behind a slow disk, and no log line. Its load failed in bursts, 3 s and 5 to 6 s into the fault. That is the time
in which a site whose flushes dip under the limit of a stall looks fit and gets its partitions back. We did not reproduce 4.87 s, so this is the likely cause and not a proven one.
But a sweep of the simulator with flushes near 0.3 s found three faults:

- Ownership returned to the slow site, which then stalled before anyone had heard it as the owner.
- Its heartbeats, held behind its vote, left after it had stepped down, and put the next election off by 0.4 s. They are now dropped.
- An owner with flushes of 0.1 to 0.3 s was never replaced, and delayed every site for as long as that lasted.

Our first rule marked a disk as slow for 5 s after three flushes in a row of over 0.1 s. Each cell is the longest change of 720 runs, in ms, with flushes of 0.16 to 0.32 s
at the owner, and the number of runs that had one over 1 s.

| A slow owner | At a healthy site | At the slow site |
|---|---|---|
| Stays, as before | Failures; 84 | 2,380; 61 |
| Hands over, and gets nothing back | 972; 0 | 2,120; 96 |
| Resigns, and gets nothing back | 880; 0 | 2,020; 130 |
| **That, and its site asks the others while there is no owner** | 880; 0 | 1,690; 34 |

A reviewer then showed that this rule made three like disks near 0.1 s pass ownership around (4 to 12 terms in 300 s, with failed ULRs), and that a
slow disk with little to write lost its mark without any evidence. The rule now uses a running mean with no expiry, and two limits far apart: an owner
resigns above 0.15 s, and only to followers below 0.05 s.

We did not simply lower the limit of a stall. With three such disks no site would count as serving, so no node could move or be restarted. A slow replica
still stands in for an owner that must go, and a slow owner resigns only to two followers that are not slow. The price is that the slow site's own
changes still wait for its disk. The new state is a third value of a byte that 0.3.0 reads as "fit".

## Two slow disks

With two sites' disks at 20 operations a second, no owner was elected for as long as that lasted. A vote waited half a second for
its flush. By then the candidate had begun a new pre-vote, and ignored the vote when it came, though it was for the same term.
Backing off would only have hidden that. A vote now counts for as long as its term does, and a replica's election timer waits while
its own vote is not yet on disk. That was half of it: the slow sites, with their longer logs, then won in turn, and each handed
over before its last entries had left, so the fit site could not use the vote. A stalled owner now waits for them. Ownership
settles at the fit site in 2.5 s.

The simulator had slow disks, but demanded progress only after they were repaired.

Real machines then failed in the same way again. The new test sent four ULRs a second, so the owner still sent empty appends, which
a follower answers at once. A busy owner sends none, and a follower answered the others only after its flush. The owner heard nothing
for 0.4 s and stepped down. A follower now answers at least once a heartbeat. Lesson: a test of liveness needs the load that failed.
