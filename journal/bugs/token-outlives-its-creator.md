# A leaked token could leave heirs

**Found by** a reader of the manual, a model.

**How it showed.** Whoever had an operator's token created another. Revoking the leaked one left that one working.

**Cause.** A revocation took one token from the list.

**Fix.** It takes the token's whole line in one change, and names the others in its answer. A creation holds only on a list that still has its maker, so one that races with the revocation cannot slip through.
A maker is stored by name. If a list of 0.8.0 has a name again after its first holder went, the order tells them apart, since a maker comes before its tokens.

**Cost.** Revoking a departing operator's token ends the programs' tokens that they made.

**Test.** `RightsTest.aTokenEndsWithTheOneThatCreatedIt`.
