# A ULR that got 3002 can take effect

**Found by.** The audit. An independent tester then showed it at will.

**How it showed.** With two sites frozen, 50 ULRs got 3002. 18 took effect afterwards: the old MME was cancelled, and SRRs named the one
that had turned the phone away.

**State.** [Half is fixed](bug-ulr-in-doubt-lands-after-the-next.md): a ULR that got 3002 replaces no later registration. The rest is open,
and no code was tried for it.

**Why it stays open.** The owner has sent the entry on, and hears nothing. Either another site has it, and must commit it, or none has. It
cannot answer success, since the entry may be on one disk, nor promise that nothing happened. A second phase would only move the doubt to
that phase, and a ULA can be lost on its last hop in any case. Undoing the entry comes too late, since no message undoes a CLR. A ULR whose
agent or connection has died is in the same doubt, and nobody is left to hold its answer. The phone's next attach, which the failure itself
causes, mends it.

**Test.** `UnknowableOrderTest.aUlrThatFailedDoesNotTakeThePhone`, which is expected to fail.
