# A change of master key never finished while a shard hosted nothing

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** With a node that had given all its partitions away, `hss status` said for good that files were being rewritten.

**Cause.** The log was truncated only after a checkpoint, and a shard with no partition writes none.

**Fix.** Such a shard truncates its log up to the last flushed batch. It costs nothing.

**Test.** `OldFilesTest.aShardThatHostsNothingKeepsNoSegmentUnderAnOldKey`.
