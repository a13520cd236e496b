# A cancel of unknown fate blocks a return, or cancels the winner

**Found by.** Known from the documents. A reader of the code showed the first case on real processes.

**How it showed.** After a site died with a CLR unanswered, a returning phone was refused at its old MME for 10 s. A CLR that a relay holds
for over 12 s cancels a phone that has returned.

**Why it has no fix.** A CLR must be sent, it names no registration, and no message undoes it. Take two runs in which one goes unanswered and the phone
returns. In the first the CLR is lost. In the second a relay holds it until just after our ULA, whenever that is. The HSS sees the same in both. If it ever
accepts the ULR, the second run cancels the winner. If it never does, the first shuts the phone out for good. So the 12 s only choose between the two errors.

| Option | Verdict |
|---|---|
| Send a second CLR, and take its answer as the end of the first | True only on a path that keeps order. On the MME's own connection a return already succeeds at once. |
| Watch for the late CLA, and then end the registration | SRRs would say absent, but the phone would be detached all the same. |
| [The earlier options](../narrow-refusals.md#the-12-s) | One was built, and made the refusals rarer. |

**Test.** `LostCancelTrapsTest` and `UnknowableOrderTest.aVeryLateCancelDetachesAPhoneButLeavesItsRegistration` show what stays safe.

**State.** A limit. No further code was tried, because no fix is possible. None is left to try.

## After a silent death

At 40 million subscribers, one or two ordinary ULRs failed beside those of racing phones. To make them common, we ran `hss bench --silently --racing-percent 0 --history` once with only 300,000 subscribers and 10,000 ULRs a second, on four crowded cores.
51 ULRs failed, and the history and the nodes' counters agree on both causes. None was refused for want of an owner.

| Failed | Cause |
|---|---|
| 2 | The phone returned, 6 and 7 s after the death, to an MME of the dead site whose CLR had never come. That is the case above: in uneven traffic, an ordinary phone sometimes returns. |
| 49 | The ULR had been sent to the dead site, and its retransmission got 3002 at both others, since another MME had registered the phone in the last 70 s. The lab does not set `oneIdCounter`. |

The large run kept no history, so we cannot say which of the two it met.
