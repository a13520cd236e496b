# A ULR whose age is unknown takes a phone back, or is refused

**Found by.** Known from the documents. An independent tester and a reader of the code showed the first and third cases on real processes.

**How it showed.** A ULR that a relay held for 5 s took the phone back. By the rules, so did a retransmission that came over 70 s after
the newer registration. And a failover's retransmission got 3002 for a phone that had registered elsewhere 10 s before its original.

**Cause.** A ULR carries no time of sending.

**What is fixed.** The second case and a part of the first, for a busy MME with `oneIdCounter`. A ULR was sent before any request with a higher id,
and the nodes already had samples of those ids.

| The samples show that it is older than | Result |
|---|---|
| 1.5 s | It counts as a retransmission, and so yields to another MME's registration since about when it was sent. |
| 66 s, which is longer than any failover | 3002, unless it is a known copy |

It takes three higher samples, with no lower one among them, and the last must be under a second old. Otherwise an MME that restarts its counter a little lower would be refused for over a minute.

**What failed.** An independent tester of notices found two faults in the first version.

- It trusted samples of any age, and they expire only when another comes. Once the setting was taken out, an MME that restarted with lower ids got 3002 for every ULR. Hence the limit of a second.
- Of ten held ULRs that a relay passed on in order, nine took their phones back. The first is sampled, and its low id looked like a restart.
  Now a relayed ULR looks past lower samples, as long as higher ones have kept coming with no gap of a second. A counter that has restarted sends none. Samples by connection, the first idea, were not needed.

**Cost.** After such a restart within a second, its ULRs can get 3002 until the first new id has been sampled, which takes up to a quarter of a second. Behind a relay it is until the old counter has been silent for a second. Each ULR costs a look-up, which was not measured.

**Why the rest has no fix.** With no later request, or with ids that are no counter, a held ULR and a phone's true return are the same bytes at the same moment.
One must succeed and the other must not. A retransmission whose original never arrived is the same: whether that was sent before or after another MME's
registration leaves no trace. The 70 s only [choose between the two errors](../narrow-refusals.md#the-70-s).

| Other evidence | Verdict |
|---|---|
| Ids, without the operator's word | [Built earlier, and unsound](../narrow-refusals.md#the-70-s): two processes can share an Origin-Host. |
| The T flag alone: refuse every unseen copy that displaces an MME | Tried, and undone. The very late copy was refused, but so was the ordinary failover of `UnknowableOrderTest.aFailoverReplacesAnOldRegistration`. |
| Origination-Time-Stamp | Not built. Open5GS's MME does not send it, and we know of none that does on S6a. It would also rest a promise on the MMEs' clocks. |

**Tests.** `OutrunUlrTest`, in which seven cases failed without the fix, and `SendingTimesTest`. On real processes, a busy MME's ULRs that a relay passed on after 5 s and 77 s
got 3002 with the setting, and took their phones back without it. For the rest, `UnknowableOrderTest.aLateUlrCountsAsAReturnAndTheOtherMmeIsTold`
and `aFailoverYieldsToARecentRegistration` show what stays safe.
`OutrunUlrTest.theSecondOfAHeldQueueDoesNotTakeThePhoneBack` was expected to fail, and now passes. On real processes, all ten of the tester's held ULRs now get 3002.

**State.** Partly fixed. Where no id shows the age, no fix is possible. That includes an MME that has been silent for the last second, which cannot be told from one that has restarted.
