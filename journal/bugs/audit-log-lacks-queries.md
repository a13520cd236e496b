# The audit log did not say what a change's query asked for

**Found by** an independent tester of rights and the border, a model, on real processes.

**How it showed.** A Reset of one prefix looked like one of everybody, and giving up one backup follower like giving up all.

**Cause.** Only look-ups had their query logged.

**Fix.** The last line of a change that succeeded has it too. The first cannot, since an unchecked query may hold a secret. A raised surcharge and a list of suspected MMEs are logged as well.

**Test.** `RightsTest.aChangesQueryIsAuditedUnlessItWasRefused` failed without the fix.
