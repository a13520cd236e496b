# An idle card falls out of range after about 960 reboots

**Found by.** It was known from the design.

**How it showed.** Each reboot moves every SEQ of its partitions by 278,528, and a card accepts 2^28.

**Cause.** A disk that may be old cannot say whom it served, so a recovery must pass the ceiling for all subscribers.

**Related fixes.** Two faults made this far quicker: [a slow recovery](slow-recovery-burns-the-range.md) and [a chain of restores](chain-of-restores-doubles-the-jump.md).

**Test.** `SqnLimitsTest.anIdleCardStaysInRangeFor960Reboots`, which multiplies the cost of one.

**No fix is possible, by this proof.** No code was tried. Take two histories in which a site falls silent and comes back. In one, it rebooted and the card was idle. In the other, it was cut off,
gave the card the *n* vectors that a lone site must be able to give, and was then booted from an image of the moment of the cut. Every disk and memory is the same afterwards, so the next vector is too.
It must be fresh in the second history, so its SEQ lies *n* higher on those INDs. The same holds for the next silence, and the first history's card has seen none of it.

Vectors on other INDs put this off by a factor of 32 at most. Nor does a first vector on IND 30, through the log, escape it: the two histories' cards drift apart at each silence,
and once they are 2^29 apart, no SEQ lies within both the one's Δ and the other's age limit. So some number of reboots takes an idle card out of range, for any *n* above 0. We promise a lone site about 200,000 vectors for a subscriber, and
2^28 holds that 1,342 times; a reboot costs 278,528, which gives 960. Another *n* only trades this limit for [a lone site's](lone-site-runs-out-of-epochs.md).

The card attaches after one resynchronisation. No fix is left to try.
