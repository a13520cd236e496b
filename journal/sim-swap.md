# A SIM swap across three partitions

This is the design of 0.8.0. [A later entry](swap-is-all-or-nothing.md) replaces its rules for other writes and for two calls.

## Problem

The old SIM, the new SIM and the number's claim hash to three logs. By the earlier manual, an operator took the number from one and gave it to the other. Between
the two calls an SRR got 5001, on which an SMS centre drops the text, and another order could take the number.

## Options

| Option | Verdict |
|---|---|
| Two-phase commit, with a coordinator's record | It needs locks on rows, a reader that resolves them, and somebody to finish after a crash. All of that lies on the SRR's way. |
| Reserve the number in the directory; take it from the old SIM; give it to the new | No two records ever have it. But between the steps an SRR can only be refused, for as long as a crash leaves them open. The directory's rows have no bit to spare, either. |
| **Mark the old SIM, copy to the new, pass the claim, clear the old** | Chosen. The claim always leads to a record that has the number, which is all that the existing rule against taking a number looks at. The log needs no new entry. |

Between steps 2 and 4 both records hold the digits. The old SIM is dead by then, and the claim says which of them gets texts. A backup can catch both, as it could
catch any number that moved while it ran, and the restore's rule for that applies.

## Other writes during a swap

The first draft froze a swapping record. That needed an exception for restores, another for calling a swap off, and left an operator stuck if the new SIM had been deleted.

Instead, any write that ends the mark first *settles* the swap. It reads the claim, and then disowns the successor. If that succeeds, the successor's version has risen, and a step 2
that is still on its way is void. If it fails, step 2 has happened, and the write passes the claim on. Step 4 is such a write, so step 3 has no code of its own.

The order matters. We first disowned and then read the claim. Then: a caller sees that the successor has the number; the successor is deleted; a second swap renews the claim; the first
caller reads it and passes it to the deleted SIM; a stranger takes it; the second swap's step 2 makes two holders. With the claim read first, the renewal defeats the late pass.

A swap's writes take longer than the half second after which a write yields to all others, its own included. So they share a writer's number, as a load's rows do.

## Two calls at once

Each call first drew that number at random. Two calls of one swap then yielded to each other, and 16 of 20 such pairs met a 503. The number now comes from the two IMSIs. Any other writer still makes a late call yield.

That was enough for a SIM with a number, where the new record shows that step 2 is done. Without one, a call that had lost a race took step 1 again, which voided the other's step 4, and so on in turn.
Now the loser watches for four pauses before it takes over. Our first version had any loser wait, and both waited if each had lost a different step. So the call whose mark stands goes on at once.

## The look-up

An SRR guessed from the near directory, and after one miss asked the owner once. A swap that ended between that second answer and the record's made it "unknown".
It now goes on until the claim is the one that it has just followed in vain. That also saves a round trip for a number that was deleted.

## Stock

A flag in the row would have been one more test in every AIR, and the row has no bit left. The status is a part of the plan instead, and such a plan resolves to a profile without APNs.
That case already refused AIRs and ULRs, and cancelled an attached phone, also at an MME that we had lost track of. Its 5420 is kinder than 5001, too, after which a phone
gives its SIM up until it is restarted.

## Finding a card

| Option | Cost |
|---|---|
| A directory by ICCID, as for numbers | A further round trip and entry for each imported row. It would forbid cards with several IMSIs. |
| Read every row | 320 MB for each look-up at 40 million |
| **An index in each partition, all asked at once** | 19 bytes beside the ICCID's 8, by the layout, and 256 small calls |

## Checks

`NumberMovesInASwapTest` passes a number along nine SIMs beside SRRs, a rival, call-offs, restarts and cuts. Two planted bugs name it. Its `twoCallsOfOneSwapBothSucceed` has 72 pairs.
