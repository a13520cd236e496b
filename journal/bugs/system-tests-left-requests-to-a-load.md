# System tests left it to a random load whether a request was sent

**Found by** a run of CI, in which `PoisonTest.aCallThatThrowsAtEverySiteFailsAlone` missed a line in site a's log. A reviewer, which was a model, found the same mistake in five more tests.

**Cause.** The load is seeded, but the clock decides the order of its draws. The subscriber that throws in the agent got about 13 AIRs, each at a random site, and no MME repeats a 5012. So site a saw none in 1 to 2% of the runs.

**Fix.** `ScriptedPeer` sends exactly the requests that a test names, at the site that it names.

| Test | It left to chance | Now |
|---|---|---|
| `PoisonTest` | That site a is asked | Each site is asked for both subscribers. Their answers, all three logs, and the neighbours' attaches are checked. |
| `DifferingSitesTest` | That site b is asked for the corrupted subscriber. It passed if not. | Site b is asked, and the card checks the vector. |
| `FinalizedFolderTest` | Over 10 debts, in up to four rounds | 80 debts |
| `RestoredFolderTest` | That all 90 phones attach, and some cancel stays owed | All attach, and 45 named cancels are demanded |
| `RestoredRegistrationsTest`, `ContinuousBackupTest`, `OperatorTest` | That some phones attach | They are registered |
| `ConsoleTest` | An absent user at this agent, while the page shows a rate | It is asked for until the page shows it |

The interop test of resynchronisation demanded that a replay's SQN be above the first answer's. After a stall of 0.2 s another site answers, on a lower IND, which a card accepts.
It now applies the card's rule: above every earlier SQN on its IND, and no SQN twice.
