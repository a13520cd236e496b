# A verdict undid what a site had applied

**What happened.** A tester, a model, had two sites throw on an entry that the third applied and acknowledged, and then stopped the third. After its suspension, or `hss partition set-aside`, the entry was set aside. A new SIM that had got 201 was in no backup or export. A neighbour's Cancel-Location was never sent. After `--discard`, a swap that had got 200 left two active SIMs with one number.

**Cause.** The verdict took a suspension or the operator's order as proof that the silent site had not applied the entry. It also looked for later entries dated by such a site, but a halted owner dates entries by its own state. The verdict then changed the numbers of later notices, which the log's evidence names.

**Fix.** A verdict needs [proof](../proof-before-a-verdict.md), which that page has with its cost. After a waiver, evidence on notices between the entry and its verdict is passed over, so those copies end when they are quiet, and are sent again.

**Tests.** In the simulator's `PoisonTest`: `aSilentSiteThatMayHaveAppliedIt…`, `aVerdictAfterAWaiverLosesNoNeighboursCancel`, and five stories of sites that return or restart. Eight planted bugs each break one rule.

**A wrong guess.** We meant to excuse any site that no later entry names as serving. But such a site applies the entry when it returns, and can give vectors by it before it reaches the verdict. Our first proof then asked only whether the entry had been sent to the silent site, and so cleared the owner that had ordered it. The stories and 150 seeds passed, and the tester's case on real processes showed it. The simulator now notes each entry that a site applies, and fails a run that sets one aside.
