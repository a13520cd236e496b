# Centres that waited for a number were not alerted when it went to a new SIM

**Found by.** An independent tester of field use.

**How it showed.** A lost phone's number was given to a new IMSI, which attached. No ALR came. With new keys for the same IMSI, MCEF stayed
set.

**Cause.** The waiting list belongs to an IMSI, but centres queue by number. A deletion dropped the list.

**Fix.** The list outlasts a deletion. When another subscriber takes the number over, its last holder's centres are owed an alert for that
number, 12 s later. Their next SRR finds the new holder, and waits there if need be. Alerting as soon as the number is cleared was rejected:
the retry would get 5001, which ends a text for good. New keys clear MCEF.

If the old IMSI attached with another number before its old one was taken, its centres were alerted only for the wrong one. The row has no room for a number, so a partition now notes, beside its rows, who was
waiting when a number was lost. They are alerted when anybody gets it, its last holder included.

**Cost.** The alert for the IMSI's new number still goes, since a centre may wait by IMSI. A partition keeps 1,024 such numbers, and then drops the oldest.

**Wrong guesses.** An independent tester found two. The list of a subscriber with no number was emptied, though centres can wait by IMSI.
And an alert that was already owed was dropped with its subscriber; it is now owed for the number.

**Test.** `MessageWaitingTest.aCentreIsAlertedWhenItsNumberGoesToAnotherSubscriber`, `aCentreWaitsThroughADeletionOfItsSubscriber` and
`aNewSimHasRoomForTexts`, and the planted bug `new-sim-stays-full`.
`aCentreIsAlertedForItsNumberAfterTheImsiHasAttachedWithAnother` was expected to fail, and now passes.
