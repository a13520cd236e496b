# After a waiver, the Reset sent no deferred cancel

**Found by** an independent tester of the operator's procedures, a model, on real processes.

**How it showed.** A waiver lost registrations. SIMs that were cut off between it and `hss reset` were never cancelled.

**Cause.** Only a Reset for named ranges sent the deferred cancels.

**What was tried.** A Reset for everyone sent them too. But then any Reset gave each MME, a partner's too, one CLR for every SIM that had ever been cut off without having registered, such as deleted stock. The interop `RelayTest` caught a visited MME getting a stranger's CLR, and we took it out again.

**What is left to try.** Send only the cancels that were deferred since the partition last covered a loss.

**Test.** `UnlocatedTest.aResetForEveryoneSendsTheCancelsThatWereDeferred` is expected to fail.
