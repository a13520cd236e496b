# On a lossy link, a slow ULR yields to one beside it (partly fixed)

**Found by.** The full audit, in `lossy_links`.

**How it showed.** Two MMEs sent ULRs for one phone to one site, 79 ms apart. The first took 0.96 s. The second got 3002 after 0.62 s, and had taken effect.
In another run a ULR got 3002 after 0.81 s, in which three later ones had succeeded at another site.
In a third, one MME's two ULRs at two sites waited 0.6 s, by inference for a cancel that a dead site had lost, and the later got 3004.

**Cause.** A ULR that is half a second old yields to every registration that was committed since it arrived. That includes an older ULR that the same stall held up.
The 3002 shows, by inference, that the agent had given up on its own node, and that it was the repeat that yielded.

**Fix.** A replica whose ULR has yielded looks at what it yielded to. If it had itself first proposed all of that before the ULR reached its agent, it sends the ULR again, dated after those. A PUR is placed in the same way.
No entry has a new field or effect. The cost is one more entry, for a ULR that was refused before.

The first version went by each request's last proposal. It missed two ULRs that had waited for one CLA, which the audit then showed, on the code before either version.

**What is left.** The replica knows the times only of its own proposals.

| The slow ULR yields to | It could | But |
|---|---|---|
| An earlier ULR that another replica proposed, as after a repeat | Take effect | The log does not say when that one arrived. |
| A later ULR | Succeed and be cancelled, as one that waits for a CLA does | That is right only if the two overlapped. The log dates a ULR's arrival from below alone, so the other may have been answered before it was sent. |

Both need a latest time of arrival in the entry and in an agent's repeat, which changes the formats of the log and the links. That was not tried.
Yielding only to what came after the half second would serve the first row, but would let an older ULR replace a newer one in cases that are now refused.

We looked for a proof of the overlap once more, since a wrong one would acknowledge a ULR and then name an older MME.

| Evidence that the other ULR was answered after this one was sent | Why it fails |
|---|---|
| The other's entry is beyond what this replica held when the ULR came | A link that stalls hides entries that are long acknowledged. |
| A current read, begun after the ULR came, ended before the other's entry | Sound, but the read waits on the same link as the ULR. |
| The ULR's age, by the replica's clock and the owner's | What a query returns would rest on clocks. One that stood still for a moment would make a later ULR look earlier. |
| Let it wait, and succeed once a further ULR has followed its entry | Sound, but only the audit's phones move several times a second. |

The gain would be small, too: the phone is no longer at that MME, which would get a success and a CLR in place of a refusal.

**Tests.** In `StalledUlrsTest`, `theLaterOneIsServed` failed in 7 tellings of 12 without the fix, and `soIsTheLaterOfTwoThatWaitForOneCla` in all with the first version. `theEarlierOneStillYieldsToALaterOneOfTheSameReplica` fails if the fix does not compare the times.
`theLaterOneIsServedIfTheEarlierCameThroughAnotherSite` and `theEarlierOneIsServedAndThenCancelled` are expected to fail.

**State.** Open for those two rows, and the audit's own cases are among them. The refusal protects a right answer, and the phone's next ULR succeeds.
