# A busy caller could silently push lines out of the audit log

**Found by** a reader of the manual, a model.

**Cause.** Each rotation deletes the oldest file, and look-ups write lines too. Nothing said that recent lines had gone.

**Fix.** If that file is under a day old, its lines count in `hss_audit_entries_lost_total`, which has an alert, and the agent logs an error. An older file is plain retention.

**What we weighed.** Keeping every file would let the same caller fill a node's disk. Refusing calls once the log is full would let it stop provisioning.

**Test.** `AuditFileTest.noLineIsPushedOutUncounted`.
