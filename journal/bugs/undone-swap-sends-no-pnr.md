# A restore that undid a swap sent no PNR

**Found by** an independent tester of restores, a model, on real processes.

**How it showed.** After `--until` across a swap, the new SIM got its RTR. The server that had subscribed to the number's IMSUserState still believed REGISTERED. A PNR that was owed at the backup's end was lost too.

**Cause.** The restore compared by IMSI, but a subscription follows the number, which was back at the old SIM.

**Fix.** A number that another SIM had registered counts as deregistered. Each owed PNR goes to the SIM that gets its number back. If there is none, it tells of the subscription's end.

**Cost.** With `--until`, the command keeps each registered number in memory.

**Test.** `ImsLossesTest.soIsTheStateOfANumberWhoseSwapIsUndone`, `aPnrThatWasOwedGoesBackWithItsNumber` and `orNamesTheNumberIfNoSimHadIt`.
