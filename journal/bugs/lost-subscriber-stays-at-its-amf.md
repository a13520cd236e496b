# After a restore, a revoked SIM keeps its AMF

**Found by** testers, which were models, on real processes.

**How it showed.** Two testers deleted a subscriber that the backup lacked, and no AMF heard of it. New keys did not wait for an AMF that the backup lacked, so the old SIM moved on to another. `deny5g` missed such an AMF, and so did a bar if the AMF had never subscribed.

**Cause.** Each of these took its own way to the MME's rules. The AMFs to tell were those that served some phone just then, and a restore ends the registrations of one that has not subscribed.

**Fix.** Every end of service goes through [the table](../table-of-nodes.md) to [a list of suspects](../table-of-nodes.md#nodes-that-were-lost-track-of), from level 10. That also covers AAA servers, waivers and migrations.

**Cost.** Until `hss reset --finish`, a new SIM of a phone that no AMF has registered since waits for every AMF, so a dead one must be forgotten.

**Test.** The rows of `NodeTableTest` that begin with folder, lost, waiver and migration, with the planted bug `late-suspect-is-not-told`, and `AmfsTest.afterARestoreAnOldSimMovesNowhereUntilEveryAmfHasDroppedIt`.
