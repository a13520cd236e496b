# A short overload is noticed late, and outlasted its cause

**Found by.** An independent reader of the tests' history. When the agent began to queue what its nodes have no room for, two lead-ins
of `OverloadTest` that then failed went from 1 s to 2 s, and two cases were deleted. They are back.

**How it showed.** On the test's model node, which serves 10,000 calls a second:

| Load | Wanted | Seen | Now |
|---|---|---|---|
| 30,000 AIRs a second for 1 s, beside one subscriber's 4,000 | That subscriber is served 3 s later | 3,980 of its 4,000 AIRs in the fourth second got 3004 | Fixed |
| The same alone, then 1,000 a second | Only the new AIRs are served 0.5 s later | 4,500 old ones are served in the next 0.5 s, beside all 500 new ones | Open |
| 20,000 AIRs a second for 3 s, each read 250 ms late | Some get 3004 | None does | Fixed |
| Every vector takes 1 s, for 1.5 s | The gauge shows overload | It does not | Open |

**Cause.** The limit on a subscriber was held for 2 s after the last long wait, though the waits were of other requests' backlog. In the other rows, a gate sheds only a lasting backlog.

**Fix.** The hold counts from when the limit began, or from when a gate last shed. The limit still lasts while requests wait long. No cost was seen.
The third row is shed since a backlog [counts as full at 2 s of work](overload-keeps-long-queues.md).

**What failed.** Shedding after 0.5 s of long waits in place of 10 s. All three open cases then passed, and seven others failed: five for a stall or a burst that must cost no request,
`vectorsThatAllWaitForTheLogAreNoOverload`, and one for the busy subscriber. It was undone. The last row has the same load as that test of the log, and wants the opposite.

**Test.** In `OverloadTest`, `aHotSubscriberIsServedAgainAfterAShortOverload` and `aThreadThatIsLateAtALowRateSheds`.

**State.** Fixed by [the window](../window.md). A backlog of 1.5 s of work is an overload, so `aShortOverloadLeavesNoBacklog` passes. Probes tell a queue from a wait for the log, so the fourth row is now two loads that differ:
`vectorsThatAllWaitForTheLogAreNoOverload` and `vectorsThatAreAsLateForAQueueShowOverload`. The second takes 10 s to show, since a stall of 1.4 s must cost nothing.
