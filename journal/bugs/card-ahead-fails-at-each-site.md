# A card that was ahead inside its window was refused once at each site

**Found by.** A reader of the code who had not written it.

**How it showed.** After a resynchronisation at one site, the two others still issued from below the card.

**Cause.** Only the lane's own counter moved, unless the card was beyond the window.

**Fix.** Every AUTS that moves the counter is followed by `RaiseOffset`. `Raises` repeats those that fail, so what a lone site learns reaches the others after the split.

**Cost.** One log entry for each such resynchronisation. The list is in memory and holds 4,096 cards a partition; one that it loses resynchronises at each site as before.

**Test.** `CardTrapsTest.aCardThatIsAheadInsideItsWindowIsRefusedAtOneSiteOnly` and `whatALoneSiteLearnsOfACardReachesTheOthersAfterTheSplit`.
