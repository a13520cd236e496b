# The answer to an earlier CLR let a revoked SIM register again

**Found by** a sweep of the simulator: seed 2213 at commit 0438fa1e.

**How it showed.** A relay delayed a ULA, the phone moved on, and the CLR overtook that ULA. So the first MME still served the phone when the subscriber was deleted.
The IMSI was added again, and that MME's next ULR succeeded with no cancel before it. The old SIM could thus keep its service. New keys had the same gap.

**Cause.** A deletion has each owed cancel hold its MME's ULRs back until a copy is accepted. The early copy's CLA reached the log just after the deletion, and counted as that acceptance. The ULR then ended the debt before the second copy was due.

**Fix.** From level 8 on, new keys and deletions owe each cancel anew, so only the answer to a later copy releases a ULR.

**Cost.** One more CLR if a copy is under way at that moment. A new SIM's ULR that waits for the cancel waits for that copy too.

**What stays.** By reading, a relay that holds the ULA until after that further CLR has the same effect.

**Test.** `InsistentCancelTest.whenAnEarlierCopyOfThatCancelMayHaveOvertakenItsUla` failed without the fix. The seed passes with it, but takes another course, so that proves nothing.
