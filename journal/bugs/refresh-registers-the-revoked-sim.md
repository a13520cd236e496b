# A refresh registers a revoked SIM in the IMS

**Found by** a tester, which was a model, on real processes.

**How it showed.** After new keys, the old SIM's RE_REGISTRATION got 2001 and calls, if Kestrel had never given it an IMS vector. That is every migrated phone. A new number was missed likewise.

**Cause.** The keys and the number were compared with those of the last MAR or SAR, and there was none.

**Fix.** From level 10 the change itself marks the row, so only a new registration passes.

**Test.** `ServingNodesTest.aRegistrationInTheImsThatWeNeverSawIsNotRefreshedWithANewNumber` and `norWithNewKeys`.
