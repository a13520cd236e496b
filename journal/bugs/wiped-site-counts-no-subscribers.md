# A wiped site that was cut off showed "0 subscribers"

**Found by.** A tester of the console, in a browser.

**Cause.** The count is the highest of the sites that answer, and a site that is rebuilding answers. `hss status` and the metric had the same mistake, and so had a site with a silent shard.

**Fix.** The count is unknown unless some site is not rebuilding, and all its shards answer.

**Cost.** The metric is absent in those cases.

**Test.** `ConsoleTest.aSiteThatIsRebuildingCountsNobody`, for the console.
