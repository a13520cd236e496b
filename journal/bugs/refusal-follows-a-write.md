# A request gets 3004, and has taken effect

**Found by** a tester, which was a model, in a record of real processes under faults. The last three cases came from reading.

**How it showed.** While links stalled, 128 of 1,200 MARs with AAA-Failure-Indication got 3004 and took the subscriber from its server. When a node died during SIM swaps, 7 of 192 Sh writes got 3004 and were stored.

**Cause.** Each request of several steps had its own idea of when a refusal is certain.

| Request | What it forgot |
|---|---|
| A MAR of SWx that takes over | It travelled as an AIR, which writes nothing. |
| A write by number in a swap | The old SIM's doubt or success, once the new SIM refused |
| The same MAR, at the node | Its takeover, if the lane then gave no vector |
| A MAR of Cx for a card that is far ahead | That the S-CSCF was stored, if no backup covered the SQN in time |
| A resumption of kept entries | The entries that it had already applied |

**Fix.** `Operation.mayWrite` says whether a request can write, and that MAR has a row of its own. `Fate` decides what may be said after such a step, for agents and nodes alike.

**Cost.** After a lost attempt, a takeover's answer waits until that attempt has expired, as a SAR's does.

**Test.** `ServingNodeTrapsTest.aTakeoverThatTookEffectIsNotCalledRefused` and `NodeClientTest.theNewSimOfASwapCannotDenyWhatTheOldOneMayHaveStored`. The simulator's checker had excused every takeover as doubtful, and now believes a refusal. The last three cases have no test of their own.
