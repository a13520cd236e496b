# A roaming ban did not hold in a network whose MNC begins alike

**Found by.** An independent tester of relays and migrations.

**How it showed.** A subscriber of 001/01 who may not roam registered in 001/010.

**Cause.** Any network whose digits began the IMSI counted as home.

**Fix.** If our realms or `homePlmns` name the IMSI's network, only that one counts. Otherwise the length of the MNC is unknown, and the old
rule stands.

**Cost.** None.

**Test.** `HomeNetworkTest`.
