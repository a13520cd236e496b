# A write that ended in 503 undid a later, acknowledged one

**Found by** an independent tester of provisioning, on real processes. The same harm to profiles was known from the code.

**How it showed.** A DELETE or PATCH got 503 as its site was cut off. The caller put the earlier record back through another site, and got 200. When the link returned
within 1.5 s, the subscriber was deleted or barred. For profiles, both calls could get 200 and the older one win.

**Cause.** A replica that is cut off says "fate unknown" after about 0.35 s, but its forward may be admitted until it is 1.5 s old. The later PUT changed nothing, so it
left the version on which the first write rested. A DELETE that found nobody wrote nothing at all. Profiles have no version.

**Fix.** Two parts, since each alone leaves a gap.

- The client holds a doubtful answer to an operator's change until the call has expired. This covers profiles, cancels and drains, and the retries in `Cluster.repeatAll`.
- An agent that dies holds nothing. So a put that changes nothing, and a deletion that finds nobody, raise the version. For profiles, the lease already outlasts a dead agent's calls.

**Cost.** A doubtful 503 takes 1.6 s. An ETag changes with every write. A DELETE of an IMSI that was never seen takes a write, and leaves an empty row, as any deletion does.

**Test.** `DoubtfulAnswersTest` and `LateWritesTest`. Both failed without the fix.
