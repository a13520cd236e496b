# Proof before a verdict

## The problem

Release 0.9.0 set an entry aside once two sites had halted at it, if the third was suspended, seemed to have had no part, or the operator said so. Each of those was a guess.
A tester, a model, turned them into [a lost SIM, a lost cancel and two SIMs with one number](bugs/verdict-undoes-an-applied-entry.md). The step of SQNs that covered the guesses [outran a restore](bugs/verdicts-outrun-a-restore.md).

## What can prove that a site has not applied an entry

| Option | Verdict |
|---|---|
| No later entry was dated by that site | It misses the last round trip, and whole seconds under a halted owner. |
| No later entry names it as serving | A site that does not serve still gives vectors by what it applies. It also applies the entry when it returns, before it comes to the verdict. The step of SQNs would have to stay. |
| All three sites have halted | Sound, but one bug beside a dead site would stop a partition until a new release. |
| A follower applies nothing that its owner has not | Sound, but it puts a wait into every catch-up, for a case that is rare. |
| **Each site's own word, or both others' word that the entry never passed between them and it** | Chosen. A site either orders an entry and sends it, or is sent it, so the others know. It costs a few stores for each message of entries. |

A word is a promise, and five things could break it:

| Way | Rule |
|---|---|
| The site applied the entry, restarted into a bad release, and throws in the replay | It gives no word for an entry that an earlier process may have had: one on its disk at its start, or one that its peers may have shared with that process, as they tell its recovery. An earlier word of its own lifts that. |
| The site restarts without the bug, and applies the entry while the verdict is on its way | It first logs a retry, so the log puts the two in order. Each word says how far its site had read, so one that arrives late counts for nothing. |
| The third site returns, and is sent the entry | The senders hold it back. If the proof is incomplete they change their words first, and after a verdict they send the state. The checkpoint's mark names that site, for a restart. At first a restarted site held the entry back from both, and seed 445 showed that it could then never log its retry. Nor is it held back from a site that has committed it beside a suspended one, and has since lost its disk (seed 1966). |
| The site loses its disk, and applies the entry as it recovers (seed 3045) | A new generation ends its word. If the verdict is on its way already, the replica halts there, before its recovery has ended and it has answered anything. |
| The site takes the state of one that has passed the entry, which is then waived | A waiver ends all words. |

In 0.9.0 we had rejected a binding word, since a corrected release could then not end a halt. The retry answers that.

## What it costs

In these cases a partition now authenticates, and refuses registrations, texts and provisioning:

| Case | 0.9.0 | Now it waits for |
|---|---|---|
| The third site fell silent less than 0.4 s before the entry, or after it | Went on after a minute | That site, a release without the bug, or a waiver |
| A site restarts with the bug between its halt and its word, which takes 1 to 3 s at full size | Went on in seconds | A release without the bug, or that site's waiver |
| The upgrade is not finalized | Went on at level 9 | `hss cluster finalize`, or a rollback |
| One of two halted sites dies just as the third returns | Went on if the third could apply the entry | The dead site, or its waiver |

A site that was dead before the entry costs nothing, and neither do three live sites. For that, a new owner sends no entries to a site that it does not reach until that has answered, which delays a site behind a cut link by one round trip. A site that returns after a verdict copies the partition's state, where it used to take entries.

A waiver used to be refused while a partition had an owner. A halted partition now counts as waiting for the one silent site that it lacks proof of.

## Entries that 0.9.0 has kept

They may have been acknowledged. At first `--discard` therefore applied them, [a deletion too](bugs/discard-carries-out-a-deletion.md). We tried a flag, `--accept-loss`, and took it out again: it would be asked of every discard, though no entry of level 10 needs it.
