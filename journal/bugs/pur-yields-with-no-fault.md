# A PUR got 3004 beside a NOR, a delivered text or a ULR

**Found by.** An independent tester of the audit, in each of three runs with 2,000 requests a second.

**How it showed.** With no fault, a PUR got 3004 if a NOR with ready-for-SM, an RDR for a delivered text or its MME's ULR overlapped it.

**Cause.** A PUR's entry yields to any registration made since it arrived, and such a NOR or RDR counts as one.

**Fix.** The entry does what it did. A replica whose PUR has yielded now looks at what it yielded to:

| It yielded to | The PUR |
|---|---|
| Reports alone | Is sent again, dated after them. A purge outlasts a report in either order. |
| A ULR that this replica answered after the PUR had reached its agent | Succeeds, as if it had come just before that ULR, and so changes nothing. |
| Anything else | Goes to the other sites, and then gets 3004. |

The second row needs a latest time of arrival, so the agent tells each further site how long it has had the PUR.

**What lost.** Success for every PUR that yields. One that had followed the ULA would be acknowledged and lost.

**Measured.** On real processes and a busy machine, an MME sent a PUR within 150 ms of its ULR or NOR, each through a random site. No PUR undid a later ULR, and none was lost.

| Refused | Commit 1d20a19 | Now |
|---|---|---|
| Of 1,000 beside a NOR | 130 | 0 |
| Of 3,000 beside a ULR | 358 | 1 |

**What is left.** Only the ULR's site knows when its ULA left, and it knows the PUR's arrival only to within a round trip. So a PUR still gets 3004 if that site is out of
its agent's reach. That holds even just after the ULA, as one run of the audit showed 2 s after a cut. It can also get 3004 if it was sent about 30 ms after the ULR, through another site, and was then slow on its way. A ULR that is a copy, or says nothing of
its MME's registration for SMS, would have ended otherwise after a purge, so a PUR cannot be placed before it.

**A second round.** An independent tester of notices then found a case with no fault: a ULR at one site, and just after it a PUR and another ULR at a second. About 40% of those PURs got 3004.
The second site cannot place the first ULR, and by the time that the first site is asked, the second ULR hides it. So a PUR that no site could place now goes round them once more.

On real processes, that tester's script had 231 of 609 such PURs refused before, and none of 613 after.

The full audit's three refusals are of another kind. Each PUR left 46 to 102 ms after its MME's ULR, through another site, and 21 to 37 ms before the ULA. By reading, the ULR's site bounds the arrival by one heartbeat and one call,
and their delays on a busy machine make the span longer than the ULR. We guessed that the second round, which takes both bounds anew, would help. It did not show: 3 of 3,000 were refused in the run of the table above.

**With no fault, no sound fix is possible.** The ULR's site knows the PUR's arrival to within the round trip between the two sites. If that is longer than the ULR took, one and the same set of messages fits a PUR
that came before the ULR, which must change nothing, and one that followed the ULA, which must purge. Only synchronised clocks, or a longer wait before every ULA, would tell them apart.
In the simulator, with the ULR's sites 50 ms apart and the PUR's 58 ms from both, a PUR that leaves 22 to 24 ms after the ULR is refused in all 12 tellings.

We tried taking the middle of that span, if it is under two round trips. That served all those PURs. But on a link that is 50 ms slower one way, a PUR then undid a ULR that was sent after it, in all 12 tellings. It was undone.

**Two racing ULRs.** Another independent tester had two MMEs send ULRs at two sites, and one of them a PUR 6 ms later. On an idle lab, 72 of 120 such PURs got 3004. Each site can place the PUR against its own ULR alone.
To purge regardless of what lies behind that ULR could undo a later one of the PUR's MME. But the PUR arrived before its site's own ULA left, so it is now placed just before that ULR, and changes nothing.

**Cost.** A PUR beside a report takes one more entry. One that is refused takes six entries where it took three, and twice as long. Each replica remembers up to 256 registrations and reports, where it remembered 128.

**Test.** `YieldingPurTest`. Its `aPurBetweenTwoUlrsIsServed` failed without the second round, and `aPurUndoesNoLaterUlrAcrossALinkThatIsSlowOneWay` failed with the middle of the span.
`aPurBesideTwoMmesRacingUlrsIsServed` was expected to fail, and `aPurBesideAUlrAcrossACutLinkIsServed` still is. `aPurThatNoSiteCanPlaceIsRefusedAndItsRepeatPurges` shows the limit.

**State.** Fixed, but for the cases above. A fix for a cut link is possible and was not tried: the PUR would have to reach the ULR's site through the third.
That is a new path for calls, and a longer one, so it would place fewer PURs.
