# The audit log omitted what a write did to Sh data

**Found by** an independent tester of provisioning, a model.

**How it showed.** A PATCH that set a call forwarding left the lines of one that changes nothing, and its ETag was not the one that a read gave. A look-up of a number's copies named no IMSI.

**Cause.** `Change` lists a subscriber's fields by hand, and lacked the newest. The ETag hashed the write's Sh data, which no read has.

**Fix.** The line has `ims`, the look-up its IMSI, and the ETag leaves Sh data out.

**Test.** `RightsTest.aWriteOfShDataIsAuditedWithItsValues` failed without the fix.
