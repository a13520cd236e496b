# A card beyond a restore's jump can get an SQN again

**Found by.** It was known from the design, and an independent tester of sequence numbers reproduced it.

**How it showed.** A card was raised a little beyond the jump after the backup. A lone site of the restored cluster answered its AUTS with the SQNs of two spare vectors of the old one.

**Cause.** Without the log, or inside the window, the answer lay just above the card.

**Fix.** In part. In a cluster that has lost history, that answer lies a random 256 to 4,096 above the card. A write of a high `sqn` that is repeated now gets the surcharge.

**Why it stays open.** A resynchronisation or a write may have taken a subscriber to any SEQ, and every record of that is lost. So any SQN that the restored
cluster picks may have been issued. Refusing to authenticate would not help, since it would never learn more.

**Test.** `LostHistoryTest.aLoneSitePassesTheSpareVectorsOfACardBeyondTheJump`. Expected to fail: `SqnLimitsTest.aCardThatWentBeyondTheJumpGetsNoSqnAgain`.
