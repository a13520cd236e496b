# Two RTRs could get each other's ids

**Found by.** A model that read every walk over the table of notices, before it gave the usual cancel a place outside that table.

**Cause.** A held-back request has the RTRs of its S-CSCF sent at once, and each copy takes the next id. They were taken in the table's order, which differs at a replica that has
loaded a snapshot. Two RTRs for one S-CSCF, as after a change of the IMS domains, could thus have opposite ids at two sites. If only one was answered, the sites ended different debts.
We showed the ids in a test of the table alone, and have not seen it in a cluster.

**Fix.** From level 9 on they go by topic and kind. Earlier entries keep the order that 0.8.1 has.

**Test.** `OwedNoticesTest.twoRtrsThatAreCalledForGetTheSameIdsWhateverTheOrderOfTheirRows`.
