# The console took a 412 for success

**Found by** an independent tester of the console, a model.

**How it showed.** After a 412 the console read the record, and said "Saved" if it seemed to hold the change. It did so for an OPc without K, which it never compared, and for new keys or a deletion that a silent site had yet to hear of.

**Fix.** Only the agent's answer to a write makes it say so. If the record holds the change, the console sends it again on that record's ETag, or a deletion with `If-None-Match: *`, and shows that answer.

**Cost.** One more write, after a 412.

**Test.** `ConsoleChangesTest`, with a site cut off.
