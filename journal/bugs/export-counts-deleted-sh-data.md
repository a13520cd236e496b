# An export counted Sh data that did not exist

**Found by** a tester, which was a model. After a swap, an export warned that it loses a subscriber's Sh data, and `--ims-data` then wrote none.

**Cause.** A backup holds each remembered deletion as an empty document, and the count took those for data.

**Fix.** It leaves them out, as `--ims-data` does.

**Test.** `ExportLossesTest.aRememberedDeletionIsNoShData`.
