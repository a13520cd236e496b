# A range that went back alerted no centre of a phone that had never registered here

**Found by.** An independent tester of migrations. No release had it.

**How it showed.** After a range had moved here, a text came for an idle phone, and its centre was put on the list. The range went back. Neither the Reset nor the phone's ULR at the old HSS brought an alert.

**Cause.** `Departures` alerted only where it also erased a registration, as if only a registered phone could be waited for.

**Fix.** It alerts whenever a subscriber has waiting centres, and such a list is reason enough to log the old HSS's ULA.

**Cost.** One more log entry for each such phone.

**Test.** `DeparturesTest.aCentreIsAlertedThoughThePhoneNeverRegisteredHere`.
