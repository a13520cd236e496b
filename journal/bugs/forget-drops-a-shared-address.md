# Forgetting a host dropped the last place of a shared SC-Address

**Fixed** at level 7: [each host keeps a place of its own](../reports-and-alerts.md#several-hosts-of-one-address). The rest of this note is about 0.7.0.

**Found by** an independent tester of the operator's tools, a model, on real processes.

**How it showed.** Four hosts waited for one phone, two of them with one SC-Address. A fifth was stored, and `hss forget` was run for one of the two. When the phone attached, the other got no alert in 28 s, and none was owed. Without the fifth host, it was alerted.

**Cause.** In a full list, `MessageWaiting.makeRoom` takes the live host's place, since the address has another. `MessageWaiting.forget` then dropped that address's only place.

**Fix.** Each place of a forgotten host goes to another host of its address, if a list of that partition names one.

**What failed.** That does not mend the tester's own case, in which the live host waited for one phone only. The row does not record who gave a place up, and the fifth host had taken its entry in the catalogue of centres, so its name was gone.
Keeping every host's place would bring back lists that one centre's hosts fill. A row has no room for more than four.

An independent tester of the fix showed that an alert which is already owed to the forgotten host is dropped too. No fix for that was reached.

**Cost.** The other host can get an alert for a phone that it did not wait for.

**Tests.** `MessageWaitingTest.itsPlaceGoesToAnotherHostOfItsAddress` failed without the fix. `alsoIfThatWaitsForNoOtherPhone` and `soDoesAnAlertThatIsAlreadyOwed` failed until level 7.
