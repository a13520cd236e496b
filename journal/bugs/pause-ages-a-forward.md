# A node's pause of 0.8 to 1.1 s failed the ULRs that came meanwhile

**Found by.** An independent tester who checked a record of clients' requests.

**How it showed.** 13 of 16 such pauses gave up to 49 first attaches a 3002. Pauses of 0.5 s failed none.

Another tester saw the same as a cut link healed and delivered its old appends: 4 of 24 heals refused 13 ULRs. With the fix, that script refused none of 64,305 ULRs in 12 heals.

**Cause.** A follower learns the owner's clock from appends, and those had waited out the pause. In the simulator, a ULR that was 1.0 s old looked 1.85 s old to the owner, which declined it.

**Fix.** The owner's refusal carries its clock. If that shows that the forward was dated over 50 ms too early, the follower sends it again under a new id.

**What failed.** Judging by the next append. None had come by the time of the refusal, and the test still failed.

**What lost.** Leaving out the samples that follow a pause, as [an agent does](agent-stall-fails-its-airs.md). A node that was the owner before its pause has no earlier sample.

**Cost.** Such a request takes one more round trip. The refusal is 8 bytes longer, in link version 6.

**Test.** `ShortAbsenceTest.aPauseOfASecondCostsNoUlr`, for an owner and a follower. The tester's script then failed none of 21,262 ULRs.
