# Two cluster files made two histories

**Found by** reasoning, after [the last fix of outdated files](outdated-file-makes-two-majorities.md), and then shown in the simulator.

**How it showed.** Site c is suspended, and the others are cut across: a1 with b2, and b1 with a2. Each side removes the node that its rebuild waits for, as the runbook advised. Both sides then took ULRs, in every telling of seven of the story's eight cases.

**Cause.** A rebuild from a site with a dropped node went on if its own site remembered no successor there. But the dropped node may be beginning one just then, with the node that we give up.
If the files arrived before the cut, the dropped nodes were even forgotten, since both sites served without them.

**Fix.** Beside a suspended site, a replica that displaces another does not recover from a site with a dropped node, until the operator waives the lost disk (`Sources.mayBeOutlived`).
And a node that another host's file names is remembered like a dropped one, also after that host's link has closed (`Rosters`).

**Cost.** Removing a silent node no longer lets the other site rebuild. It cannot: a side whose rivals are dead sees just what a side sees whose rivals have the mirrored file.
It had never helped the silent node's own partitions, which then waited for a waiver. We played twelve pairs of fault and remedy. Replacing either silent node ended every wait with no waiver, also after a removal, so the runbook and the alarm now say that.

| What we rejected | Why |
|---|---|
| One site's rebuilds have priority | Half of the partitions would still wait. |
| A majority of the remembered nodes | Files that add nodes give each side one. See also [the vote](../rebuild-by-majority.md). |

**What remains.** A replacement and a waiver are the operator's word that a host is off. If that is given on both sides of such a cut, of hosts that run, there are two histories. A second reader [found no fix](../review-of-tests-for-0.9.0.md#a-false-word-on-both-sides-of-a-cut-confirmed).

**Tests.** `RivalFilesTest`, with two planted bugs.
