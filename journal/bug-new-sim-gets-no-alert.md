# Centres that waited for a number were not alerted when it went to a new SIM

**Found by.** An independent tester of field use.

**How it showed.** A lost phone's number was given to a new IMSI, which attached. No ALR came. With new keys for the same IMSI, MCEF stayed
set.

**Cause.** The waiting list belongs to an IMSI, but centres queue by number. A deletion dropped the list.

**Fix.** The list outlasts a deletion. When another subscriber takes the number over, its last holder's centres are owed an alert for that
number, 12 s later. Their next SRR finds the new holder, and waits there if need be. Alerting as soon as the number is cleared was rejected:
the retry would get 5001, which ends a text for good. New keys clear MCEF.

**What is left.** An alert that is already owed is dropped by a deletion, and names the new number after a change.

**Test.** `MessageWaitingTest.aCentreIsAlertedWhenItsNumberGoesToAnotherSubscriber`, `aCentreWaitsThroughADeletionOfItsSubscriber` and
`aNewSimHasRoomForTexts`, and the planted bug `new-sim-stays-full`.
