# At a lone site, one card far ahead spent every other subscriber's SEQs

**Found by.** An independent tester of sequence numbers.

**How it showed.** After one card that was 215,000 ahead had resynchronised, another subscriber was refused after 16,380 vectors, not 200,000.

**Cause.** Every subscriber's next SEQ followed the lane's latest epoch.

**Fix.** It follows the epoch with which this run opened, or the log's. Later epochs only move the window's end. The script now takes all its 190,000 vectors.

**Cost.** None.

**Test.** `CardTrapsTest.oneCardFarAheadAtALoneSiteSpendsNoOtherSubscribersSeqs`.
