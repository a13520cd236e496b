# An IMSI could lose its vectors for good

**Found by.** A reader of the code who had not written it. An independent tester of sequence numbers found the second and third ways.

**How it showed.** 4181 for ever, also after a deletion and with a new SIM: after an `sqn` of `ffffffffffff`; after a GET answer near the top was sent back; and after 65,535 walk vectors.

**Cause.** No write lowers a SEQ, and a spent lane refused before it considered a walk. A bound beyond the range was clamped, which took its mark off. The count of walks had 16 bits.

**Fix.** A spent lane serves through walks, which follow the card. The API refuses an `sqn` in the last 65,536 SEQs, except in a restore, and knows the clamped bound as its own.
The count has 22 bits, from spare bits of its row, and most steps spend one.

**Cost.** A subscriber whose lane is spent needs the log for each AIR.

**What is left.** 4,194,303 walk vectors still end an IMSI's walks, until a restore. The low bits must rise inside a stride below Δ, so some bound remains.

**Test.** `CardTrapsTest.aNewCardIsServedUnderAnImsiWhoseSeqsAreSpent`, `ServiceRulesTest.anSqnAtTheTopOfTheRangeIsRefused`,
`SqnMarkTest.aBoundBeyondTheRangeIsKnownWhenItComesBack`, `PartitionMachineTest.theCountOfWalksGoesBeyondSixteenBits`.
