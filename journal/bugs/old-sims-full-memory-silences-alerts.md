# The old SIM's full memory silenced the new SIM's alerts

**Found by** an independent tester of the core, a model, on real processes.

**How it showed.** The report of a full memory came after the SIM's replacement, and before the new SIM's attach. No centre was alerted from then on.

**Cause.** A cut-off leaves no MME to compare the report's with, so it set MCEF. A new SIM never reports free memory.

**Fix.** From level 8 on, such a report only lists its centre while no MME is registered. One that comes after the attach, and names no former MME, looks true and is still believed.

**Cost.** If the memory is in fact full, the centre tries once in vain.

**Test.** `MessageWaitingTest.theOldSimsFullMemorySilencesNoAlertOfTheNew` was expected to fail. The simulator's model has the rule.
