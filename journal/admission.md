# What an agent refuses in an overload

[Gates](gates.md) have replaced this design.

## Problem

At three times capacity, queues grow until every answer is too late. Yet a refusal is dear: some MMEs turn 3004 into hours
without service. And long waits are normal at times: in a handover a quarter of the ULRs wait up to a second.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A fixed number in flight | A handover needs tens of thousands of places, and that many AIRs are a queue of hundreds of milliseconds. It stays only as a bound on memory. |
| The least wait in a window, as in CoDel | One idle shard hides all the busy ones. |
| A limit that rises and falls by steps | It needs tuning for each capacity, and saws. |
| **Most requests late for 125 ms, then a limit of rate × target** | It settles where the queue equals the target, whatever the capacity. |

## Wrong guesses

**A hot subscriber was limited only while the gate was.** Refusing it ended the overload, which ended the refusing. The
model test showed the cycle. The limit now lasts while it refuses 1,000 requests a second.

**A ULR's target was two round trips and two queues, 160 ms.** The model, in which a ULR queues once, passed. On a lab with
each node pinned to one shared CPU, offered 36,000 AIR/s and 15,000 ULR/s, every AIR got through in the end and only 2,900
ULRs a second did: the wrong way round. A ULR queues at about five places, so with AIRs holding each queue at 20 ms it was always
late, and rate × target shrinks without end when the wait cannot reach the target. The least limit of 64 also let 139,000 AIRs a
second through.

Now the ULRs' target is 360 ms, the AIRs' target shrinks while ULRs are slow, and the least AIR limit is 8. A model in which a
ULR queues eight times refused 815 of 1,000 ULRs before, and none after. On the pinned lab, offered 120,000 AIR/s and 50,000
attaches a second for 10 s, 25,000 ULRs a second succeeded and none failed for good; 99% of the refusals went to AIRs. That
machine had twice as many runnable threads as cores, so it shows the order of shedding, and not whether throughput stays flat.

## Left as it is

A retransmitted AIR does not join its original. One answer for both would put an SQN on the wire twice, and an AIR is
under way for a few milliseconds while an MME waits seconds to retry.

## Shedding too eagerly

Chaos runs failed "every site keeps authenticating in a split" a few times an hour, at a tenth of the machine's capacity.
Where the cause was seen, a split had begun just after a restart. The new process was still compiling, AIRs waited over
20 ms for 125 ms, and the agent took that for overload. A refusal can send a phone away for two hours, so a wait of 100 ms
is much the lesser harm. The first fix let a delay under five times the target last a second before anything was refused.
At ten times, the backlog of a real overload grew so long before shedding began that ULRs were refused too.

That was not enough. In the next hour-long run, six cold JVMs on eight cores kept AIRs at 20 to 80 ms for longer than a
second, and 9% were refused at 1,500 a second. Refusing cannot shorten a delay that load does not cause. Real overload
lengthens its queue without end, so no timer is needed: shedding now starts only at a long delay, and then holds the
short target. Raising the least number of AIRs in flight from 8 to 64 was tried too, and let AIRs crowd out ULRs.

Two of four runs on that build still failed the check, and the cause was at last read from an agent's counters instead of
guessed. It had shed 180,000 requests while its gauge said that it was not overloaded, nearly all for the campaign's one hot
subscriber. The limit on hot subscribers kept itself alive for as long as it refused anything, so one moment of "overload",
such as ULRs waiting through a recovery, throttled that subscriber for good. The limit is now lifted 1.5 s after an overload,
and a recovery no longer starts it. Read the counters first.

## Cold agents

Four chaos runs of 21 minutes on `260bc46` (seeds 20, 22, 25 and 26, on 8 cores each) met 424 faults. Three passed. Seed 26
failed the split check in two splits. The first came just after all sites had rebooted, with AIRs waiting up to 570 ms, and two
sites failed 8% of them. In the second, one site failed 5 of 714; that one was not traced.

Nodes warmed up before they served, and agents did not. [Now both do](warm-up.md). The hold on hot subscribers also doubled
after overloads in which it had refused nobody, and now doubles only after a flood. One commit had lengthened the campaign's
own warm-up instead. That hid the fault, and was reverted.

## When refusing is the load

The first figure for three times capacity, 77% of attaches, came from a generator that could barely outrun the lab. With a
faster one, and `hss lab overload` to find the capacity by itself, useful throughput was **1.3% of capacity**. The agent's one
thread did nothing but refuse. Reading a request and refusing it costs about 1 µs, and serving it 3.5. At three times capacity,
with each refusal sent twice more, refusals alone need more than the whole thread. Cheap refusal is not enough when it is only
3.5 times cheaper.

| Option | Verdict |
|---|---|
| Stop reading, and let TCP push back | The queue moves to the peer, and every request that we then read is too old. Not built. |
| Drop requests unanswered | It saves only the write, and a watchdog then fails the connection anyway, half a minute later. Not built. |
| **Reset the busiest connections, and turn new ones away for a while** | Chosen. A reset takes its backlog with it, and the peer fails over. It starts only at 50,000 refusals a second on a thread. |

Two builds on the way there reached 47% and 80% of capacity.

With four agent threads the node is the bottleneck, and that had a fault of its own: waits of 800 ms. A shard read all that an
agent had sent before it turned to its log, so ULRs starved behind AIRs. It now makes one read of up to 64 KiB on each agent's link
in a turn. An agent's own long turns were also counted as a queue at the nodes.

| Bottleneck | Build | Requests, % of capacity | Attaches, % | Normal again after |
|---|---|---|---|---|
| The agent | Before | 1.3 | 0.4 | |
| The agent | After | 99.8 | 67 | 3.0 s |
| The node | Before bounded reads | 89 | 69 | |
| The node | After | 98.9 | 76.6 | 0.05 s |

Each row is one run. Attaches fall short of requests because SRRs triple too and are nearly all served: they are 10.5% of the
mix, so they then take about a third of the capacity. Shedding them in proportion would raise the attaches' figure and lose
texts. The design says that new attaches go first, so it was left.

## Calls that are stuck, and not queued

Seed 35760, the one failure in 150,000 on `6164f1a`, had a site refuse every AIR for 0.4 s of a split. Its disk was slow and its window only 35 SEQs, so most AIRs had waited for the log, which
looked like overload. The limit fell to 8, and more than 8 were still waiting. No quick AIR could then get in to show that the nodes were idle. With the default window the same
could follow a wave of resynchronisations or unknown IMSIs.

| Option | Verdict |
|---|---|
| Excuse it, since the promises let an overloaded site shed | The site was idle. |
| Let more in after a window in which nothing finished | It admits in every other window at best, and one pause in a real overload would raise the limit for good. |
| Have the node say which calls wait for its log | Exact, but a new message for each. |
| **Count only calls younger than 8 to 16 times the target** | Chosen. If they are in a queue after all, it lets in an eighth of what the nodes finish, so the queue still drains. |

`lab overload` then ran alternately with and without this change and the one for [cancels behind a backlog](diameter-deadlines.md#a-cancel-behind-a-backlog), three times on each of two machines. The second machine's host disturbed four of its six runs.

| | Before, first machine | After | Before, second machine | After |
|---|---|---|---|---|
| Capacity found, thousands a second | 129 to 134 | 137 to 155 | 124 to 147 | 123 to 213 |
| Useful requests, thousands a second | 127 to 157 | 124 to 141 | 80 to 147 | 99 to 159 |
| Useful attaches, % of capacity | 78 to 93 | 67 to 74 | 43 to 80 | 52 to 78 |
| Normal again after, s | 1.7 to 2.9 | 1.9 to 2.7 | 1.6 to 3.9 | 2.3 to 4.0 |

The useful work overlaps, but its share of the capacity looks lower. On the second machine, fewer attaches were on time in the next 10 s, in every run: 2 to 34% against 39 to 72%.

We suspected the cancels that are held back and leave afterwards, or the system call that holds them. Both guesses were wrong. Each run is offered a multiple of the capacity that it found itself, so the runs had not met the same load.
We replaced the search with a fixed 130,000 requests a second, and ran 0.4.0 and `b80bd1f` alternately on an idle machine, five times each:

| | 0.4.0 | With both changes |
|---|---|---|
| Useful requests, % of 130,000 | 94 to 119 | 90 to 113 |
| Useful attaches, % of 34,200 | 75 to 92 | 73 to 94 |
| Normal again after, s | 1.1 to 1.9 | 1.1 to 1.7 |
| Attaches on time in the next 10 s, % | 71 to 86 | 71 to 91 |
| CLRs in those 10 s, thousands; 96 to 97 is normal | 125 to 149 | 116 to 170 |

There is no difference to see. On a busy machine at 140,000, two runs each with neither change, either one and both also overlapped: all were under 20% on time afterwards, and under 40% before.
The extra cancels are probably those of connections that were reset, since both releases have them. Lesson: a benchmark that picks its own load cannot compare two builds.

## Late for the log, again

Seed 140514, the one failure in 150,000 on `6847d6b`, was the third of its kind. A site had no owner and a window of 47 SEQs, so many AIRs got their vectors after 1.5 s. The agent read that as overload and set its limit to 8. Enough of the
waiting calls were still young to fill it. We had twice treated the effect, and left the cause: the agent cannot tell a queue from a wait for the log.

The node can, and we had rejected asking it as a message for each call. But the answer itself can say so, in one byte, and the agent then takes no sample from it. We still count only young calls, since in a real overload the stuck ones would take up the limit.
