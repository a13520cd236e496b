# A lone site runs out of epochs

**Found by.** It was known from the design, and an independent tester of sequence numbers reproduced it.

**How it showed.** A site that was cut off gave no vectors after its 17th restart, or its 4th once a card far ahead had taken 13 epochs.

**Cause.** Each restart takes an epoch, and no lane may pass the ceiling, since a later recovery starts just above that.

**Why it stays open.** No fix was tried. Some bound must exist: a site that loses its disk in the split must afterwards pass all that it may have issued. A higher ceiling
costs [idle cards](bug-idle-card-falls-out-of-range.md) as much at each reboot. Smaller epochs would allow more restarts within the same range, but change the constants of every stored offset.
The refusal protects against a repeated SQN, and ends when a link returns.

**Test.** Expected to fail: `SqnLimitsTest.aLoneSiteAuthenticatesAfterSeventeenRestarts`.
