# An idle card falls out of range after about 960 reboots

**Found by.** It was known from the design.

**How it showed.** Each reboot moves every SEQ of its partitions by 278,528, and a card accepts 2^28.

**Cause.** A disk that may be old cannot say whom it served, so a recovery must pass the ceiling for all subscribers.

**Why it stays open.** No fix was tried. Any recovery must skip all that a lone site may issue unseen, so a smaller skip only takes that from a
[site in a split](bug-lone-site-runs-out-of-epochs.md). Keeping idle cards low needs a record at another site before their first vector, which a lone site cannot make.
The card attaches after one resynchronisation. Two faults that made this far quicker are fixed: [a slow recovery](bug-slow-recovery-burns-the-range.md) and [a chain of restores](bug-chain-of-restores-doubles-the-jump.md).

**Test.** Expected to fail: `SqnLimitsTest.aThousandRebootsLeaveAnIdleCardInRange`, which multiplies the cost of one.
