# Writes take turns in the order of their arrival

Release 0.9.0 has kept the stamps, and [made the waiting simpler](writes-as-intents.md#a-write-is-one-entry-and-takes-no-turn).

## The problem

A write without an ETag may have been given up unseen, and its caller may have made a later one. Three timers guarded against that, and each was wrong one way or the other.

| Rule | What went wrong |
|---|---|
| A subscriber's write that lost a race within 0.5 s counted as arriving anew | A run of races kept an abandoned one young for 20 s. |
| Otherwise it yielded to all that was committed since it arrived | On slow links, one of two that arrived together got 503. |
| A change of the catalogue compared its age with its rival's, with 3 s of slack | Within 3 s an abandoned one undid the next. Beyond that, [waiting in the queue counted as being early](bugs/catalogue-changes-yield-too-soon.md). |

All three guessed one fact: when the other write arrived.

## The mechanism

From level 8 on, each attempt of a single write carries a `Turn`: a ticket and the age of its request. So do the claims of the catalogue's lease and of an item's version.
Every replica applies every attempt, the lost ones too, and so learns by its own clock when each request had arrived (`WriteOrder`). The replica that proposes an attempt uses that twice (`WriteTurns`).

- A loser may overwrite the writes that arrived up to 0.5 s after it, however long it has waited. It yields to any other.
- A write that arrived over 0.125 s after one that still waits is marked as deferred, and is refused as a conflict. So the first rule seldom refuses anybody. A waiter that has not tried again for a second counts as gone.

That knowledge is not replicated, and no snapshot has it. The entry holds the verdict, so replicas agree. A replica that lacks it, or learns it late, can only refuse a write.
A subscriber's write that was held up before it entered any race keeps the earlier, stricter rule.

In the first version, a random run let a late write pass a later one after a restart: the log is replayed before the shard has read its clock. A replica now forgets all of that at its first tick.
I had first blamed the clock's being read only once a turn. That is a hole too. So 50 ms are allowed for it, and what a replica saw around a longer pause counts as that much newer.

## Options that lost, all on paper

| Option | Why not |
|---|---|
| Only end the renewal | A writer far from the owner loses to near ones until they stop, and would get 503 where 0.8.0 served it. |
| Store each write's arrival as a log index | An idle log has one index for "together" and for "a minute later". |
| Store the time of day | No promise rests on the agents' clocks agreeing. |
| Answer 200, and count the overtaken write as having come first | A PATCH that overlaps its successor in part, or a successor with an ETag, fits no such order. |
| Hold a later write at its replica without logging it | The other sites would not know that it waits, and would let a still later one pass. |

## Costs

A put's or a deletion's entry has 8 more bytes. A replica keeps up to 2,048 small records. A write can wait a second for a loser that never returns.
Each change of the catalogue reads once more under the lease, and once less before it. The lease passes on by polling also within one agent.

## Stamps

The half second of the first rule let [an abandoned write undo a later one](bugs/close-writes-change-places.md). A replica's own clock cannot do much better, since each delay of an entry makes its write look later.

- Heartbeats between agents and shards carry a `ClusterClock`. Each thread counts on its monotonic clock, and catches up with the highest time that it hears. So it lags by what the quickest heartbeats took, and a stall adds nothing.
- A request's stamp is that time at its arrival. Loads and swaps have one too. A write yields to each higher stamp that has taken effect since it arrived (`RecentStamps`), and waits for each lower one that is open. That replaces the 0.125 s above.
- A single write or a change of the catalogue sends an `Announcement` to all three sites as it arrives. It is first tried a round trip later, when those with lower stamps have arrived too.

Stamps only add refusals, and the rule of half a second stays. It covers an agent that has just started, and has yet to hear the cluster's time.

| Option that lost, on paper | Why |
|---|---|
| Allow one round trip in place of 0.5 s | The bug stays, only shorter. Each stall of that length would refuse a write that merely follows another. |
| Answer 200 to an overtaken write | Besides the reason above, a stamp that is too low would then lose an acknowledged write, where now it refuses one. |
| Yield, and announce nothing | A writer far from the owner would lose most races. |

**Costs.** A single write waits up to a round trip and 10 ms longer, less if it claims a number meanwhile. It makes six more calls, none of them logged. An entry has 8 more bytes.
Writes of one subscriber follow each other strictly: nine writers got 5 to 6 a second with 30 ms between the sites. A write that is held up for more than its wait gets 503 if a rival passes it.
One whose body stalls holds the later writes of its subscriber, or of the catalogue, for up to 3.5 s.
