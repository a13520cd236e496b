# A ULR that got 3002 can take effect

**Found by.** The audit. An independent tester then showed it at will.

**How it showed.** With two sites frozen, 50 ULRs got 3002. 18 took effect afterwards: the old MME was cancelled, and SRRs named the one
that had turned the phone away.

**What is fixed.** [A ULR that got 3002 replaces no later registration](ulr-in-doubt-lands-after-the-next.md).

**Why the rest has no fix.** Take two runs in which an MME sends a ULR to site a, and a is then cut off for good.

| | Run 1 | Run 2 |
|---|---|---|
| The cut comes | just after the last message that a needs from b or c | just before it arrives |
| The MME gets | success | 3002 or nothing, since a cannot know that the change is at two sites |

Sites b and c have received the same messages in both. In run 1 they must name the new MME and cancel the old one, and the promise for splits gives
them a second to go on. So they do the same in run 2. The argument holds for any number of phases, since each protocol has a last message.
It holds with no split too: a ULA that is lost with its connection looks to the HSS like one that arrived.

| Option | Verdict |
|---|---|
| Let the agent confirm or withdraw each ULR in a second entry | It mends a freeze that a outlives. If a stays away, b and c must guess as above, or refuse that subscriber until it returns. Every move would also take two entries, and its SRRs would wait for the second. |
| Hold the answer until the fate is known | The MME gives up, and is in the same doubt. |
| Undo the entry after a 3002 | No message undoes the CLR, and the undoing could hit a retransmission that has succeeded meanwhile. |

The phone's next attach, which the failure itself causes, mends it.

**Test.** `UnknowableOrderTest.allSitesAgreeOnAUlrInDoubtAndItsRepeatSettlesIt`.

**State.** A limit. No code was tried, because no fix is possible while two sites go on without the third. The second entry would make it rarer, and would not end it. No fix is left to try.
