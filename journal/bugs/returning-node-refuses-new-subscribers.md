# A returning node made its site refuse new subscribers

**Found by** the audit, and traced on real processes by an independent tester who checked a record of requests.

**How it showed.** As c-node1 came back from a restart, the agent in c-node2 answered 4181 for up to half a second, for subscribers who had been added meanwhile.

**Cause.** The links inside a site are up before those between sites. The replica lacked the row, could ask no owner, and refused for good, although the agent reached both other sites.

**Fix.** A replica that has not been current since its start passes such an AIR back, and the agent tries another site.

**Cost.** If no other site is in reach, the agent asks again for 0.2 s before it gives the same refusal.

**Test.** `ShortAbsenceTest.aNodeThatHasYetToHearTheOtherSitesLeavesANewSubscriberToThem`.
