# A write that repeated the old SIM's number renumbered the new SIM

**Found by.** An independent tester's checker, once. The tester was a model.

**How it showed.** During a swap, a PUT gave the new SIM another number, and a PATCH of the old SIM repeated its present one. Both waited for the swap and got 200, and the PATCH put the first number back.
The requests overlapped, so their order was legal. But only a bar, a plan and addresses may follow the service to the new SIM, and a number must get 409.

**Cause.** `WriteIntent.moved` took a number for unchanged if the old SIM had had it, and did not look at the new SIM's.

**Fix.** The number must be that of both. A program that sends the number with every bar still reaches the customer, unless the new SIM has been renumbered.

**Test.** `WritesTest.aRepeatedNumberThatOutwaitsASwapRenumbersNobody`. The rule belongs to the HTTP API, which the simulator does not run.
