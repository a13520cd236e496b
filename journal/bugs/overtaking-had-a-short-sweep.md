# The rule for overtaken ULRs had had only a short sweep

**Found by.** A reading of the journal.

**How it showed.** It did hide two bugs: [a refused copy](standing-ulr-copy-is-refused.md) and [a wrong
answer](old-copy-overtakes-a-newer-ulr.md).

**Fix.** Both are fixed. Since then 3,191 seeds have run to their end on three builds, about 32 simulated hours, with no wrong answer. Some
seeds ran on more than one build.

**What is left.** That is still short beside the earlier sweep of 200,000 seeds. The machine was shared, and there was no time for more.
