# Bars at an MME that does not enforce them

## Problem

We sent a bar in the ULA or IDR, and left it to the MME. One that lacks operator-determined barring served the subscriber. As we
remember TS 29.272 7.3.10, the HSS must not send such an MME the bar in a ULA, may answer 5004 instead, and may send a CLR if an IDA lacks the
feature. We found no copy of that text to read. The fix had to work during a rolling upgrade from 0.3.0, so no entry of the log may be
new, or be applied differently.

## The ULR

| Option | Verdict |
|---|---|
| Refuse every barred subscriber's ULR | Simplest, but an MME that enforces bars can tell the phone the true cause, and lift the bar by IDR. |
| The agent turns a barred ULA into 5004 | By then the MME is registered, and the previous one cancelled. Kept as the net for a race, and for older nodes, with a purge behind it. |
| Refuse when the entry is applied | Exact, but old and new replicas would differ. |
| **The node checks before it proposes, and a query confirms a bar** | Chosen. It costs other subscribers one local look-up. |

The agent's hint travels in the top bit of the ULR's RAT mask, which no profile can set. A new field or tag would have stopped an older node.

## A subscriber who is barred while registered

| Option | Verdict |
|---|---|
| Store the MME's features, and owe it a withdrawal | Exact, but it changes the records and how a write is applied. |
| The agent remembers each MME's last ULR | A notice may take a connection that has carried none. |
| Always cancel | It takes the choice from MMEs that enforce bars. |
| **The IDA decides; then a CLR under the update's deadline, then a purge, and only then is the update settled** | Chosen. Every step exists already, and a crash repeats it. |

A slow IDA leaves no time for the CLR, so the connection remembers the MME, and the next copy starts with the CLR. A copy that may overtake
a ULA cancels nothing.

What is left: if the purge fails, the next copy may be an IDR, because the bar was lifted or the copy took another connection. The MME can
answer that with 5001, which settles it, and stays registered until the phone attaches again. The same follows if it was refused with 5004, and the bar is lifted
before its CLR.

On a lab, 120 phones moved about once a second among four or six MMEs without the feature, half of which took 300 ms to answer, while each phone's bar was
set or lifted about once a second. In three runs of 12 s, the first with two nodes and an agent of the previous build, no barred phone
and no unregistered one was left served. Such a registration was left for 2, 3 and 0 phones.

## What an independent review found

A fuzz in the simulator, now `BarTrapsTest`, had MMEs that announce the feature in a ULR but not in an IDA. Such an MME registered again while the bar was owed.
Its ULA was held, the bar's CLR overtook it, and the purge then took a subscriber whom the MME served: 219 of 21,600 phones. A bar's copy now settles nothing,
and so cancels nothing, while any ULA of that subscriber may be on its way. That left none. Dropping the purge would also have cured it, but would
leave every barred phone registered at an MME that had dropped it.

That leftover remains for about 2% of the fuzz's phones, whose bars flip within seconds. Purging when an IDA says 5001 nearly removed it, but purged a live
registration in 3 of 12,000 random runs. An SMS to such a phone fails as it does to one that is switched off, so we kept the leftover.

## Ending the registration in the log

We had kept that leftover as an exception to promise 2, and it is not ours to make: the registered MME must not have been cancelled. The cause is that the CLR and the
purge are two steps, so whichever goes first, the other can fail to follow.

| Option | Verdict |
|---|---|
| Purge first, and deliver a purged subscriber's update as a CLR | A bar that is lifted while the purge is on its way replaces the update. The phone is then served but purged, which is worse. |
| Purge whenever an IDA says 5001, with more care over ULAs under way | It needs no new entry. But one MME that gives 5001 for a reason of its own would lose its phones their texts at each change of profile. |
| **A new entry: if the subscriber is still barred and at that MME, end the registration and owe a withdrawal** | Chosen. |

The entry rests on the state alone, so it needs no date, and its CLR is an ordinary cancel. The agent lost its own CLR, its purges and its memory of MMEs that ignore bars.

`BarTrapsTest` now demands that a registered MME serves, unless its ULR got 3002. Release 0.4.0 fails three of its four cases in the first telling. The new code passes all 48.

### The upgrade

A replica stops at an entry that it cannot read. We first kept the rolling upgrade, and sent the entry only where every link was of version 3. A reviewer found five faults:

| Fault | Seen | Cure |
|---|---|---|
| An IDA that ignores a bar did not count as an answer, so its MME seemed deaf, and parked bars left at one a second. | 319 of 400 phones still served after 30 s | It counts. |
| A new agent with an old node admitted a ULR that crossed the bar. | 53 of 200 racing phones | No mixed releases |
| An old agent with a new node sent the CLR that overtakes a ULA. | 17 of 60,000 phones | The same |
| An old node behind one cut link met the entry, and stopped. | Once, on purpose | The same |
| A returning MME's ULR crossed the bar and removed its owed cancel. If the entry then failed, the MME kept the phone. Release 0.4.0 had this too. | 19 of 360,000 phones | The ULR is refused as it is applied. |

Curing the middle three would have kept both old mechanisms beside the new one, for the length of one upgrade. So links now speak version 3 alone, and sites are upgraded one at a time,
which the MMEs see as a split. That also allowed the exact option that we had turned down above. The refusal needs no query, and hangs on a new flag, so that old entries replay as they did.

A second reviewer found no fault in 30,000 seeds of that fuzz (900,000 phones). In five upgrades of a lab from 0.4.0, no process stopped and the sites ended equal. Done as the changelog says, registration stopped for
10 to 11 s, and none of 700,000 ordinary AIRs failed. A rolling restart that pressed on, nodes first, gave no vector for 27 s. A reboot in mid-upgrade blocks that site's recovery until the rest are upgraded.
