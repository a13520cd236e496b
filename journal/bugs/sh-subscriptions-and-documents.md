# Four faults of Sh

| Fault | Fix | Test in `RepositoryTest` or `ShTest` |
|---|---|---|
| A subscription by the SIP URI outlasted its withdrawal by the tel URI, and both together got two PNRs | From level 9 on, an SNR replaces or ends the server's subscription by any URI. The operator's writes still go by URI, so that a backup with both opens whole. | `aServerHasOneSubscriptionByAnyOfTheUsersIdentities` |
| An expired subscription got the PNR that ended it | The expiry went with the subscription. The owed PNR now keeps it, except through a backup. | `thePnrThatEndsASubscriptionKeepsItsExpiry` |
| The deletion of a user looked like that of one document | The PNR has DeletedIdentities too. | `aPnrTellsTheEndOfTheUserFromThatOfADocument` |
| A UDA had an empty SCSCFName without Notif-Eff | Only a PNR, or a request with Notif-Eff, gets the empty element. | `aUserWithoutAnScscfHasNoName` |
