# After a long pause, an agent refuses even its youngest requests

**Found by** an independent tester who recorded clients' requests under faults, on real processes.

**How it showed.** An agent was paused for 3.5 s. All 30 AIRs that were sent in its last 0.3 s got 3004. After a pause of 1.5 s all succeeded.

**Cause.** `ArrivalClock` dates all that a socket holds by the last poll, which was before the pause. So each request may be older than its sender's patience.

| Option | Verdict |
|---|---|
| Date each request better | A TCP socket tells only when its newest bytes came. |
| Never refuse an AIR for its age | That age is also how a gate learns that reading has backed up in an overload. |
| **Serve AIRs of any age for 1.5 s after a turn that took over a second, unless the gate is overloaded** | Chosen. A vector is as good late as early, and 3004 makes Open5GS's MME send a phone away for hours. A backlog of over 1.5 s of work is still an overload after half a second, which bounds the work for MMEs that have given up. |
| Serve updates too, as held up | Their order would be safe. But a ULR that its MME gave up seconds ago would then take the phone, and cancel the MME that has it. Today it has no effect. |
| Serve SRRs and MARs too | Both may write, so they keep their deadline. |

**Measured.** On a lab with 100 AIRs a second, one site's process was paused for 3.5, 3.5 and 6 s.

| | Sent in the pauses | Refused | Refused just after | The last were answered after |
|---|---|---|---|---|
| Before | 1,236 | All | 14 | 0.02 s |
| Now | 1,260 | None | None | 0.45 s, in which the node makes new links and asks for keys |
| Now, a separate agent | 1,259 | None | None | 0.2 s |

**Cost.** A node that is alone as it resumes [gives no vectors for 3 s](old-keys-after-a-long-pause.md). The AIRs of its pause then get 4181 like the new ones, where they got 3004.

**Test.** `OverloadTest.aStallOfOurOwnFailsNothingThatIsStillSafe` failed for 3 s before. `theBacklogOfAVeryLongStallIsShedAndDelaysNewAirsOnlyBriefly` holds the bound.
`DiameterSocketsTest.whatWasSentAsALongStallEndedIsNotTakenForTooOldToServe` shows the wrong date on a real socket, and is expected to fail.

**State.** Fixed for AIRs. Any other request that waited in a pause of over 1.26 s is refused, however young.
