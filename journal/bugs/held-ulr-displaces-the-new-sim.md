# An old SIM's ULR that had been held back took the new SIM's place

**Found by** a reading of the code, by a model, and then shown in the simulator.

**How it showed.** The new SIM had registered at a second MME. The first MME sent a ULR for the old one, which waited for its CLR. After the CLA it took effect, and the second MME was cancelled.

**Cause.** The wait only ordered the ULR behind the CLR. But it was sent before its MME knew, so it may be the old SIM's.

**Fix.** Such a ULR gets 3004 if another MME has the IMSI. Otherwise it counts as a retransmission, and so yields to whatever registers while it waits. Being overtaken no longer ends its MME's debt.

**What failed.** The refusal first left no trace. An independent tester's relay passed the same ULR on to the next site, where it came after the CLA and succeeded, for 8 of 10 SIMs. Its copies now get 3002 for 12 s.

**Not chosen.** Refusing every such ULR is simpler, but fails a new SIM's first attach with no fault.

**Cost.** A new SIM that moves to an MME which has yet to accept the cancel is refused once. A tester saw that in 12 of 273 such moves with no fault. Three of 8,000 simulated runs failed their check of progress for it,
each after an operator had forgotten the live MME. That check now allows this one refusal, and demands that the next ULR succeeds.
An AIR from that MME since the swap would hint at the new SIM. But the old SIM's AIR looks the same, and AIRs are not in the log, so that was not built. `theNewSimMovesThereAtItsSecondAttempt` shows the cost.

**Narrowed.** A cancel from an earlier move can rest: for 12 s if it may have overtaken a ULA, and for minutes after refusals. New keys marked it and left it at rest, so a healthy MME refused the new SIM for all that time.
Now they send it at once. On real processes, ten new SIMs returned to such an MME within a second of their swap. All got 3004 before, and none does now.

**A limit.** The refusal stays for a ULR that comes before the log has the CLA, and for an MME that accepts no cancel. The old SIM's ULR there can be the same bytes, with or without the Initial-Attach flag, so whatever lets one through lets both.

**A full table.** A partition remembers 4,096 refused ULRs. A reading showed that one more left no trace, so its failover displaced the new SIM, and a test confirmed it. The subscriber's row now remembers such a ULR as superseded.

**Test.** `MovingSimTest.theNewSimReturnsAtOnceToAnMmeWhoseCancelWasResting`; `InsistentCancelTest.aRefusedUlrIsRememberedHoweverManyOthersWere`; `RevokedSimTest.itsUlrDoesNotDisplaceTheNewSim`, `theFailoverOfItsRefusedUlrDoesNotDisplaceTheNewSim` and `norDoesOneThatWasWaitingWhenThatRegistered`.
