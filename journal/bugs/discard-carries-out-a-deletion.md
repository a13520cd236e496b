# `--discard` carried out the deletion that it was to drop

**Found by** a tester, which was a model.

**How it showed.** Release 0.9.0 had set a DELETE and a bar aside. After the upgrade, `hss partition resume --discard` halted the partition again while the bug lasted. Once the bug was gone, it deleted the subscriber.

**Cause.** Level 9 set entries aside without proof, so one may have been acknowledged, and nothing records whether it was. A fix of this release had `--discard` apply all of them.

**Fix.** It drops them, as it did in 0.9.0. The operator has asked for that, can repeat a write, and cannot undo a deletion. A plain `resume` still applies them.
It goes on applying what others may have built on: an entry that hands out SEQs, and a step of a swap, whose other SIM may have given its service up. Such an entry of 0.9.0 cannot be discarded while it throws.

**Test.** `DiscardedEntriesTest.norDoesOneOfLevel9`.
