# `hss reset --finish --prefix` finished every range

**Found by** an independent tester of the operator's procedures, a model, on real processes.

**How it showed.** It exited 0. A bar and a deletion in another range, whose phones had yet to register, then sent no CLR.

**Cause.** The command ignored the option, and the API has none.

**Fix.** The two options are refused together. Finishing one range would be a new feature, and finishing late costs only needless CLRs.

**Test.** `ResetCommandTest.aFinishForOneRangeIsRefused` failed without the fix.
