# The notices of one entry shared an id, and one MAR stopped every site

**Found by** an independent tester of clients, a model.

**How it showed.** A PATCH with a bar and an STN-SR sent no RTR. And a MAR from a second host of an S-CSCF, during a change of the service's domain, ended all nodes with a NullPointerException. The entry was committed, so none started again.

**Cause.** A new notice gets its id at the end of its entry. Until then all had 0, and a look-up by id gave the newest. So the code dropped an RTR in place of an IDR, and read a PNR as an RTR.
0.8.0 lost the notice. The crash came with our fix that moves an RTR to another host, and was in no release.

**Fix.** From level 8, each new row has a provisional id of its own. That mends all nine look-ups at once. Earlier entries replay as they did.

**Tests.** `OwedNoticesTest.theDebtsThatOneEntryAddsAreToldApart` and `anRtrIsReaddressedInTheEntryThatOwesItAndAPnr`.

**Why the random logs missed it.** `RandomCommands` gave each S-CSCF one host, and seldom kept a subscriber in the IMS for long. Now a third of `ReplicaAgreementTest`'s seeds dwell on the IMS, and they take less time than the others.
More hosts and more IMS commands alone caught the planted bug in 3 of 300 such seeds. With notices that are soon settled, and fewer requests that are refused, it is 27 of 300, three of them among the test's own.
Without the bug, 6,680 seeds at level 8 and 4,085 at level 7 threw nothing, and the replicas agreed.
