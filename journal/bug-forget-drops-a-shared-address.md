# Forgetting a host drops the last place of a shared SC-Address

**Open. Found by** an independent tester, on real processes.

**How it showed.** Four hosts waited for one phone, two of them with one SC-Address. A fifth was stored, and `hss forget` was run for one of the two. When the phone attached, the other got no alert in 28 s, and none was owed. Without the fifth host, it was alerted.

**Cause.** In a full list, `MessageWaiting.makeRoom` takes the live host's place, since the address has another. `MessageWaiting.forget` then drops that address's only place.

**Tried.** No fix was tried, for lack of time. The tester suggests handing the place to another known host of the address. But the row does not record who gave a place up, and `makeRoom` releases that host's entry in the catalogue of centres, so none may be known.

**Avoiding it.** After forgetting a host that shared its SC-Address, have the remaining centre retry the texts that it holds.

**Test.** `MessageWaitingTest.aHostThatGaveItsPlaceUpIsAlertedOnceItsTwinIsForgotten` is expected to fail.
