# A retired MME failed every Reset of a range

**Found by.** An independent tester of our fixes to relays and migrations, a model.

**How it showed.** An MME sent one routed ULR and was retired. Each later `hss reset --prefix` named it and exited 1, also after `hss forget`.

**Cause.** An agent keeps the sender of each routed ULR, so that a Reset misses none, and nothing took one off that list.

**Fix.** `hss forget` takes it off at the agent that gets the command.

**Left.** The list is each agent's own, so the command is needed at each that the MME used. It is not kept by range, so a Reset also names an
absent MME that had phones only of another routed range. That errs towards exit 1.

**The nodes' list had the same fault,** as an independent tester of Diameter peers then showed. They listed every MME that a row names, and a phone that never attaches again names its last
for good. So each Reset failed, and listed the MME again for cancels. Each partition now remembers a forgotten MME until that registers a phone in it (`RetiredMmes`). Leaving out purged rows
would not have been enough, since an MME that dies purges nothing. `RetiredMmesTest` failed before that.

**Test.** `MigrationTest.aResetNeedNotReachAnMmeThatIsForgotten`, which uses a new call and so cannot run on the old code.
