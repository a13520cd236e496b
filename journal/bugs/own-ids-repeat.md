# Our End-to-End ids repeated within 4 minutes

**Found by.** Known from the documents, and shown on real processes by an independent tester of Diameter peers.

**How it showed.** Profile changes sent one MME 34,000 IDRs and DSRs a second, and an id came again after 123 s.

**Cause.** A thread has 22 bits of ids, and nothing bounded their use.

**Fix.** IDRs and DSRs wait once a thread uses over 12,500 ids a second, which leaves a quarter of the ids for cancels and alerts. Those
never wait. Not fixed: threads take their share of the ids from the low four bits of their own number and their process's id, so processes 1
and 17 of a site share theirs, and a restarted thread begins at a random place. Agents are not in the topology, so a thread does not know
its rank; that change was not tried.

**Cost.** A very large sweep to few MMEs is slower.

**Test.** `PeerTimingTest.updatesLeaveEnoughEndToEndIdsForFourMinutes`. For what is open,
`OpenBugsTest.agentsOfOneSiteNeverShareEndToEndIds`, which is expected to fail.
