# What an agent refuses in an overload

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

## Still open

Four chaos runs of 21 minutes on `260bc46` (seeds 20, 22, 25 and 26, on 8 cores each) met 424 faults. Three passed. Seed 26
failed the split check in two splits. The first came just after all sites had rebooted, with AIRs waiting up to 570 ms, and two
sites failed 8% of them. In the second, one site failed 5 of 714; that one was not traced. No other promise was broken, there
or in two runs of 48 minutes on `a43b468` (seeds 23 and 24, 527 faults), which passed.

Nodes warm up before they serve, and agents do not. An agent that warmed up before it listened is the next thing to try. The
hold on hot subscribers also doubles after overloads in which it refused nobody, which it should not.
