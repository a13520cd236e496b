# An SRR that had been answered took effect later

**Found by.** An independent tester who checked a record of requests against the promises.

**How it showed.** A node was paused. Its agent asked another site, and answered with the MME. The phone was purged, the node resumed, and
the centre was on the waiting list, for 144 of 144 phones.

**Cause.** The abandoned attempt was served when the node resumed, found the phone absent, and stored the centre.

**Fix.** An SRR only reads. If it would have to store its centre, the agent asks again with a request that may, and after giving one of
those up it holds the answer until that has expired. Refusing stale SRRs instead would miss attempts that are given up early, and absences
that a report has caused. A given-up read also no longer turns a refusal into 3002.

**Cost.** An SRR that stores its centre takes one more exchange between agent and node, and about 1.6 s if that node fails meanwhile.

**Test.** `ArrivalTrapsTest.anSrrThatWasAnsweredStoresNoCentreLater`, and the planted bug `every-srr-may-store`. The simulator's model no
longer lets an SRR act after its answer.
