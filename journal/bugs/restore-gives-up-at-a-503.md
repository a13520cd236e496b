# One 503 ended a restore after its last row

**Found by** a reader of the code, a model.

**How it showed.** With a played agent, a 503 for a batch of registrations ended the command. A second run costs a second jump.

**Cause.** Only rows and tombstones were sent again.

**Fix.** The catalogue, the claims, the MMEs, the registrations and the debts now have the same three minutes of `Patience`. Each of those calls can be repeated.

**Cost.** A refusal that lasts, as for a full table of MMEs, shows three minutes later.

**Test.** `RestoredCancelsTest.aCallThatGets503IsSentAgain`.
