# A swap of 0.8.1 waited for the upgrade to be finalized

**Found by** a tester, which was a model, and known in part. A node of 0.8.1 was killed among swaps, which all ended. After a later upgrade, bars of 12 of 100 customers got 503 at every site. And a swap that the upgrade itself interrupted left its customer without service.

**Cause.** 0.8.1 leaves a hidden reservation on the new SIM if its agent dies before the last step, and lets the next write release it. 0.9.0 took every reservation for a running swap, and had no code for such swaps below level 9.

**Fix.** `FormerSwap` takes 0.8.1's remaining steps, as the same puts on the same versions, so agents of both releases can work on one swap. A write that has waited 2 s for a reservation runs it. So does an owner that has had a `swapping` SIM for 4 s, by the message with which 0.8.1 asked.

| Option | Why not |
|---|---|
| Release only the reservations of swaps that have ended | It leaves the interrupted customer without service. |
| Emulate the steps of `OpenSwap` by puts | Those copy the service once. 0.8.1 lets a bar change the old SIM midway, so the copy must rest on a reading that follows the new SIM's. |

**Cost.** About 170 lines, which go when 0.8.1 can no longer run beside this code.

**Test.** `AtomicSwapTest.aWriteEndsASwapThatTheFormerReleaseLeftOpen` and `oneThatWasDecidedEndsWithoutThat`.
