# A restore sent PNRs of what had not changed

**Found by** an independent tester, a model.

**How it showed.** After a restore, each server that had subscribed to a registered user's state or S-CSCF got a PNR. A restore over a stored row sent one for every subscription.

**Cause.** The row's subscriptions were stored before its registration, which so looked like a change. And a second write did not compare the documents.

**Fix.** From level 9 on, the registration comes first. Over a stored row with the same number, a server hears only of a document that differs, or of its subscription's end.

**Tests.** `RestoredImsTest.butNoneIsOwedForWhatTheServersKnow` and `onlyForTheDocumentThatARestorePutsBack`. Two tests of `RestoredRowsTest` got their PNR from a second write of the same row, and now get it from a subscription's end.
