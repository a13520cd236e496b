# After a restore, a former S-CSCF ended its successor

**Found by** a tester, which was a model, on real processes before the release.

**How it showed.** A former S-CSCF's timer ran out after a restore. Its SAR ended the registration that the backup had rightly named, and calls failed.

**Cause.** The [table's fix](../table-of-nodes.md#the-s-cscf) let another S-CSCF take over a restored user, by the mark of one that an I-CSCF has found dead. That mark let any deregistration through.

**Fix.** From level 10 only the phone's own deregistration ends another S-CSCF's registration.

**Test.** `NodeTableTest`: "file, a stranger's leaving". The planted bug is `timer-ends-another-scscf`.
