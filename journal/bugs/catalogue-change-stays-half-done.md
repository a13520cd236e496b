# An interrupted change of the catalogue stayed half done

**Found by:** A reviewer of the code, a model.

**How it showed:** By reading: if the agent dies in a PUT, some partitions' ULAs carry the old profile for as long as nobody repeats it.

**Cause:** Only a caller finished a change.

**Fix:** Every agent looks at the lease's claim each 10 s. Once that has changed and then stood still, it compares the partitions' digests, and spreads the first copy of each item that differs. `PUT /v1/catalogue` is still whole only item by item.

**Test:** `WritesTest.anAgentMendsAChangeThatBrokeOff`.

**Cost:** One small read for each agent every 10 s, and one in each partition after a change. A dead agent's lease delays the mending by 15 s.
