# An export from a folder raised SQNs when it was imported back

**Found by** an independent tester of backups, a model.

**How it showed.** After one restart of a node, `import --update` of such an export raised every subscriber by about 350,000 SEQs.

**Cause.** The export added the greatest rise of any partition to each bound. That is no multiple of 2^16, so it destroyed the mark by which a cluster knows its own bounds.

**Fix.** An export adds the rise of the row's own partition since its reading, rounded down to the mark's step. A restore keeps the greatest rise.

**What lost, and wrong guesses.** Rounding up passes the stored bound, and the cluster must take such an SQN for real: a waiver may have lost the raise that led to it.

**Cost.** It needs format 5. An exported bound can lie up to 3 of its 17 epochs lower than the cluster's. A restart during the full backup still lifts the later rows too far, which is safe.

**Test.** `RestoredSeqsTest.anExportRisesWithItsOwnPartitionAndKeepsTheMark`.
