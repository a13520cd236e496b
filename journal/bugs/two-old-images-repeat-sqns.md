# Two old disk images repeated SQNs

**Found by** an independent tester of sequence numbers, a model. 0.8.0 [listed it as a limit](early-rebuild-hides-a-waiver.md), and a reviewer, also a model, disputed half of that.

**How it showed.** Two sites booted from images that were taken while the third was away. A subscriber that they had lost was added again, and got the same SQNs.

**Cause.** No node can tell this from a power cut at the two sites, and a waiver's jump at each such power cut would take idle cards out of range after 16.

**Fix.** From level 8 on, two overlapping reboots raise the epoch and the surcharge by four recoveries' worth, which is a fifteenth of a waiver's jump. Numbers are not put in doubt, and feeds are not reset.
This also covers the other shards of a node on which one shard has found its disk old, and partitions that had recovered before that.

**Cost.** A power cut at two sites counts as six reboots and not two, and new SIMs start 1,114,112 higher after each until the surcharge is ended.

**What is left.** The loss itself raises no alarm, since one that rose at every power cut would say nothing. A lost history that raised SQNs by more than the step can still repeat some.

**Test.** `LostHistoryTest.twoOldImagesThatLookLikeAPowerCutRepeatNoSqn` was expected to fail, and passes.
