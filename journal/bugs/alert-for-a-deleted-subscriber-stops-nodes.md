# An alert for a deleted subscriber stopped the nodes of two sites

**Found by.** Two independent testers, one of migrations and one who checked a record of clients' requests. No release had it.

**How it showed.** An SMS centre waited for a subscriber, who was deleted. Later the range went back to the old HSS. The node that was to send the alert stopped with an
`IndexOutOfBoundsException`, then the next site's, and both again after each restart.

**Cause.** Two fixes met. One let waiting centres outlast a deletion, and the other alerts a range's centres when it leaves. That made an alert owed under an IMSI with no subscriber,
which a deletion otherwise rules out, and its message reads the subscriber's number.

**Fix.** `Departures` leaves a deleted row's centres waiting, for the next subscriber with its IMSI or number. An alert by IMSI alone was weighed: centres queue by number, so it would wake nothing.

**The same kind elsewhere.** `ReplicaAgreementTest` now makes the message of every owed notice after each random command. At first it passed on the faulty code, since its generator's request keys were too small
to mark a row as registered. With full keys it stops at this bug, and 1,500 seeds pass after the fix.

**Cost.** None.

**Test.** `DeparturesTest.theCentreOfADeletedSubscriberWaitsForTheNextOne`.
