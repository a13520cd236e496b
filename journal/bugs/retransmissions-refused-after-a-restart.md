# For 70 s after a node's start, retransmissions got 3002

**Found by.** An independent tester who checked a record of requests against the promises.

**How it showed.** 15 s after a restart, 26 to 30% of retransmitted ULRs and PURs got 3002, though nothing had registered for 100 s.

**Cause.** An owner knows which entries are over 70 s old from marks in its memory. A new process had none, and took its partitions back
within seconds.

**Fix.** A replica puts what it knows into each command that it proposes, and every replica learns from the entries that it applies. The
horizon of 12 s is learnt from entries too.

**What is left.** Until another site has proposed something in a partition, the restarted site's own retransmissions there are judged as
before. After all three have restarted, the last 70 s before that count as recent for 70 s more.

**Test.** `ArrivalTrapsTest.aRestartedOwnerKnowsThatARegistrationIsOld`.
