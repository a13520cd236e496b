# The console never marked a tenant's record in a split

**Found by** an independent tester of the console, a model.

**How it showed.** At a site that was cut off, an open subscriber had no warning, and was not read again on healing.

**Cause.** The mark followed the owners of partitions, which a tenant may not see.

**Fix.** A poll that gets 503 marks the record, and a tenant's next good poll reads it again.

**Cost.** None known. A tenant still gets no mark if only the partition of its subscriber lacks an owner.

**Test.** `ConsoleChangesTest`, in Chromium.
