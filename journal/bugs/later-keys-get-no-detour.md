# A site that had missed a change of keys failed AIRs, if only its node reached the survivor

**Fixed.** No answer was wrong.

**Found by** a model, as an independent tester, on real processes.

**How it showed.** c was suspended and missed one change of keys. b died and c returned, but its agent had no link to a. Every AIR of that partition got 4181 at c, for as long as that lasted.

**Cause.** c [left its AIRs to a](suspended-site-uses-old-keys.md), which had later keys. A [detour](full-disk-in-a-split-fails-airs.md) led only to a site that serves, and with no owner a is isolated.

**Fix.** Where no site serves, a detour leads to one that runs and has later keys. Any site that runs would not do: it might have the same old keys.

**Cost.** Those AIRs take a round trip to that site.

**Test.** `SimSwapTrapsTest.itsNodeTakesTheAirToASurvivorThatItsAgentDoesNotHear` failed before.
