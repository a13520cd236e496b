# Racing PUTs with no condition got 503 long before their 20 s

**Found by.** An independent tester of the fix for writes in doubt, which caused it.

**How it showed.** Of 60 equal PUTs of one subscriber at once, 12 got 503 after about 9 s.

**Cause.** A put that changes nothing now raises the version, so equal ones race. A plain PUT had a short way of its own, with fewer tries than every other write.

**Fix.** That way is gone, and every PUT waits its turn as a PATCH does.

**Cost.** One more read through the owner for each PUT. The 60 all succeeded, but the slowest took 18 s on a busy machine, where equal PUTs used to take 1 s.

**Test.** `WritesTest.aWriteThatAsksForNoVersionOutlastsItsRivals`.
