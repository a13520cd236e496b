# Verdicts raised SQNs beyond what a restore jumps

**What happened.** A review of the code predicted it, and a tester, a model, showed it. After 33 tries of `hss partition resume`, a neighbour's card had SEQ 36,765,697, and a restore of the earlier backup issued 33,916,385.

**Cause.** Each verdict raised the whole partition by 68 epochs, in case a silent site had issued SQNs by the entry. A restore jumps 2,048, nearly all of which other events may need.

**Fix.** From level 10 on a verdict has [proof](../proof-before-a-verdict.md) that no site applied the entry, and takes no step. Verdicts in older logs keep theirs.

**Test.** `PoisonTest.aVerdictRaisesNoSeq`.
