# A restore forgot the PPRs and PNRs that were owed

**Found by** a reviewer of the code, a model. It was a known issue.

**How it showed.** An S-CSCF or an application server was away when the backup ended. After the restore it kept an outdated profile or document, or a subscription that had ended.

**Cause.** A backup's debts were CLRs and RTRs alone.

**Fix.** From level 8 on it has the causes `NEW_PROFILE` and `NEW_DATA`. A PNR's debt names its subscription, and the number if the subscriber has lost it, since the row has neither any more.

**Rejected.** A flag on each stored subscription would miss the PNRs that tell of its end.

**Cost.** The follower gets a row as its PPR or PNR begins to be owed, and again as that ends. So a change of an IMS service copies each registered subscriber up to twice. We have not measured that.

**Test.** `RestoredRowsTest.aPnrThatWasOwedStillIs` was expected to fail. `RestoredImsTest.aPprIsStillOwed` and `soIsTheSamePnr` are new.
