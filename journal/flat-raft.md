# Tickets, and the log's messages in place

**The problem.** The log, its messages and its timers took 0.53 µs of a request at full size, and the budget for 16 times the peak gives them 0.3.
They also made each waiting ULR and SRR an object, which kept the layers on both sides from going flat. An idle shard took 5% of a core.

**The outcome.** The usual ULR and SRR now allocate nothing here, and the layers around could drop their objects. **The layer's own time has not fallen:** it is still about 0.5 µs.
It now also holds the misses on a request's context, which the profile used to charge to the procedures. An idle shard takes 4%, where the goal was 1.5.

## How it was measured

`experiments/shard-cost` runs two shards beside a dead site in virtual time. Here it had 24 partitions, 500,000 subscribers, steps of 0.5 ms, and one shard's share of 16 times the peak.
The host was a Xeon that others kept at a load of 30 to 80, and one build's time varied twofold between runs. So builds alternated in one JVM, or each profile stands beside its own total.

| ns a request, three alternating runs | Before: the log's own frames | The whole shard | After: the log's | The whole shard, with the other layers' changes |
|---|---|---|---|---|
| Steps of 0.5 ms | 788, 512, 603 | 4,659, 2,955, 3,582 | 806, 508, 720 | 3,244, 2,077, 2,902 |
| Steps of 2 ms | 593, 508, 550 | 3,397, 3,014, 3,274 | 612, 505, 511 | 2,591, 2,252, 2,251 |

The best runs show no cost of short steps, before or after. The noise is too large to rule one out.

## The steps

| Step | Its gain by itself |
|---|---|
| **Tickets.** A waiting proposal or read is its entry's bytes and its maker's note, in pages that all of a thread's partitions share. | Not timed alone, since its callers still had their objects. |
| **Messages in place.** The five usual messages are reused views. Sites, generations and term are one `Heading` object, and a message with the same one as the last skips the checks. An entry is completed in the log's batch, and its page is one array. An owner sends no probe to a site that is away. | The whole shard took 0.87 and 0.97 of the time in two comparisons. Garbage fell from 640 to 500 bytes a request. |
| **Fetching tickets just before their turn**, across partitions | 0.98 of the step before, which is within the noise |
| **One loop for all due entries and tickets**, with rings of numbers in place of linked tickets | 1.00. It stays, since the code is simpler. |
| **Rest.** A partition with no write for 1.5 s runs its timers at every third pulse. | An idle shard of 24 partitions took 3.99 and 4.00% of a core, against 5.10 and 5.40, side by side. |

The pass of a heading is sound because every check that it skips depends only on the heading, the replica's term and generations, and whether it is asking. The pass ends when any of those changes.
The timers learn of a skipped message before anything reads them. The planted bugs `pass-outlasts-its-term`, `pass-fits-any-heading`, `answer-confirms-later-reads` and `rest-sleeps-through-a-fault` cover the new rules.

With tariffs, roamers, racing phones and the IMS beside a dead site, `log_messages_off_flat_path` was 0.85% of the requests, in one run at 95,000 a second.
That number fits two messages for each heartbeat to the dead site, which is relayed on the same link and so changes its last heading.

## What was not built, and what lost

| Idea | Measurement | Verdict |
|---|---|---|
| One frame for all partitions, at level 9 | A link already sends one batch a turn, and a message in it has 7 bytes of head. Finding each message's replica and checking its pass takes 2.6% of the shard, and a frame would still do both. | Not built. The bytes are those of 0.8.1 at every level. |
| One probe for all reads | Probes and their answers take 1.1% of the shard, and about as much again in dispatch: 45 ns. | Not built. The answerer would have to vouch for partitions that it does not look at, so every change of term, standing or fitness to listen would have to withdraw that word. |
| Each replica's hot fields in one block | With all of a replica's objects brought into the cache before each step, untimed, the layer took 427 ns beside 1,568 of the rest, against 530 beside 1,720. | Not built. That bounds its gain near 60 ns. |
| Fetching a whole page of tickets when its first ends | Reading a proposal's id still took 40 ns a request. Its page seems to leave the cache again in the few ms over which its tickets end. | Lost |
| Touching each ticket's listener ahead | The calls grew cheaper and the loop 25 ns dearer, and the share of the layer stayed the same. | Lost |
| An idle thread that wakes every 20 ms, not 5 | 3.5 and 3.7% of a core, with 320 to 350 wake-ups a second | Not kept. The measure of a sick node's late turns and the pace of reads assume 5 ms. |

Two wrong guesses cost most. One was that a replica's many small objects were the cost, which the third row refutes. The other was that fetching ahead would hide the misses on tickets and entries: it only gathers them.
For a while, too, every page of tickets was allocated anew after a burst, because dropped pages lay above the spare ones. A profile by line showed it.

## What stands in the way

A request touches about five lines that have left the cache, for tickets and entries that wait a round trip. Even in one loop they took about 20 ns each here, so the floor is about 0.1 µs for them alone.
The rest is spread over some 25 classes, of which none has much over 50 ns. It is the work of about one message and half an entry a request. Only fewer messages would cut it much, and
a longer gap between flushes gives that.

An idle shard still wakes about 550 times a second, for its own 5 ms turns, the heartbeats of two sites, and a follow-up after each. A wake-up costs about 70 µs on this host.

A later trial switched the waits within one idle lab of three nodes of four shards, on crowded cores. Each row is two spells of 4 s.

| | % of a core | Times that the thread got a core, a second |
|---|---|---|
| As it is | 3.0, 3.2 | 650 |
| No follow-up | 3.0, 2.7 | 550 |
| Also turns 10 ms apart | 2.6, 2.5 | 450 |
| Also 20 ms apart | 2.8, 2.5 | 410 |

So the thread's own timers are a sixth of it, and we left them. Heartbeats cause the rest. The two twins' pulses alone are 100 writes and 100 wake-ups a second, about 1% by the costs above, and a takeover in 120 ms needs them.
