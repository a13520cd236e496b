# A ULR of the old SIM ended the cancel for a swap

**Found by** an independent tester of peers, on real processes.

**How it showed.** Registered SIMs got new keys, or were deleted and added again, while their MME's connection was down. It returned, and sent a ULR for each old SIM. All succeeded, and no CLR came.

**Cause.** A ULR ends every debt to its MME. The [rule that a revocation outlasts it](reset-comes-before-a-cancel.md) held only for unlocated subscribers.
Its mark shared a field with the index of the last ULA, so a cancel that followed a ULA could not have it.

**Fix.** The mark is a bit of its own. New keys and a deletion set it on every cancel that is owed for the IMSI, also to an MME that the phone has left. The MME's acceptance clears it.
`hss subscriber cancel` of a registered phone does not set it, since the same SIM may attach again.

**What failed.** A waiting ULR had the CLR sent once. At seed 1762 an MME that throttles a tenth of our requests refused that, and the new SIM got 3004. Now the ULR has it repeated, at most every 0.1 s, for as long as it waits.
Those repeats then ran the back-off up, and on real processes a CLR had not come 30 s after its MME had recovered. So such a cancel rests for 8 s at most.

**Cost.** The new SIM's ULR waits for the CLA also on the CLR's own connection. At an MME that accepts no CLR it gets 3004, until `hss forget`.

**Test.** `InsistentCancelTest.whenTheSimWasRegisteredThere`, `whenThatMmeHadYetToHearThatTheSimHadLeft` and `theAnswerToAnEarlierUpdateIsNoAnswerToIt`; `RevokedSimTest.aUlrOutlastsAFewRefusals` and `theRefusalsThatItsUlrsCauseDoNotPutTheCancelOff`.
Random runs check the rule for deletions, and catch the planted bug `old-sim-ends-its-cancel`.
