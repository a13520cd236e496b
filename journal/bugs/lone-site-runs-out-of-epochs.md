# A lone site runs out of epochs

**Found by.** It was known from the design, and an independent tester of sequence numbers reproduced it.

**How it showed.** A site that was cut off gave no vectors after its 17th restart, or its 4th once a card far ahead had taken 13 epochs.

**Cause.** Each restart takes an epoch, and no lane may pass the ceiling, since a later recovery starts just above that.

**Fix.** A lane takes the ceiling's epoch in slices of 32 SEQs, and its disk says how far it has come. A restart goes on from there. That gives 527 restarts in place of 16, and 514 in place of 3,
if no subscriber takes over 32 vectors between two of them. No stored offset changes, and nothing does below the ceiling.

The alarm EPOCHS_LOW could never be raised: it compared the log's epoch with the log's ceiling, which are always 16 apart. A replica's status now has its lane's epoch.

**What failed.** At first a busy subscriber got one more slice at a time. An independent tester had 26 of 60 AIRs for one card refused, since an AIR has five tries. The run's share now grows eightfold.

**Cost.** In that last epoch, a subscriber's AIR waits for a flush whenever it passes the share so far, and a busy subscriber leaves fewer restarts.

**Tests.** `CardTrapsTest.aLoneSiteAuthenticatesThroughSixtyRestartsAndRecoversAboveThem` and `aLoneSiteShowsHowNearItIsToTheCeiling`.
With small lanes: `SqnLimitsTest.aLoneSiteThatRunsOutOfEpochsRefusesUntilALinkReturns`.

**No fix can remove the limit, by this proof.** A site may lose its disk in the split. The others have heard nothing since, so its recovery starts at one SEQ, whatever it had issued. It must therefore have kept below that SEQ,
and only finitely many vectors fit there. Smaller slices or a higher ceiling only move the limit, and the second costs [idle cards](idle-card-falls-out-of-range.md) as much at each reboot.
The refusal protects against a repeated SQN, and ends when a link returns. No fix is left to try.
