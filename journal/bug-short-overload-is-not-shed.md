# A short overload is noticed late, and outlasts its cause

**Open.** No fix was tried.

**Found by.** An independent reader of the tests' history. When the agent began to queue what its nodes have no room for, two lead-ins
of `OverloadTest` that now fail went from 1 s to 2 s, and two cases were deleted. They are back.

**How it shows.** On the test's model node, which serves 10,000 calls a second:

| Load | Wanted | Seen |
|---|---|---|
| 30,000 AIRs a second for 1 s, then 1,000 | Only the new AIRs are served 0.5 s later | 4,500 old ones are served in the next 0.5 s, beside all 500 new ones |
| The same overload, beside one subscriber's 4,000 AIRs a second | That subscriber is served 3 s after it | 3,980 of its 4,000 AIRs in the fourth second get 3004 |
| 20,000 AIRs a second for 3 s, each read 250 ms late | Some get 3004 | None does |
| Every vector takes 1 s, for 1.5 s | The gauge shows overload | It does not |

**Cause.** Not traced. The agent sheds only a lasting backlog, which fits all but the second row. A node's answer no longer says whether
it waited for the log, so the last row conflicts with `vectorsThatAllWaitForTheLogAreNoOverload` until it does again.

**Test.** In `OverloadTest`, expected to fail: `aShortOverloadLeavesNoBacklog`, `aHotSubscriberIsServedAgainAfterAShortOverload`,
`aThreadThatIsLateAtALowRateSheds` and `lateVectorsShowOverload`.
