# Sh's last notice is never sent

**Found by** a tester, which was a model, on real processes.

**How it showed.** A document that was deleted during a SIM swap was never notified. Nor was the end of a number, if the server had meanwhile subscribed for the new one.

**Cause.** `LastPnrs` drops such a PNR if its server has subscribed again. It took the subscriptions of whichever SIM the number's claim named, which was the old SIM, or one with another number.

**Fix.** It follows a swap to the SIM that has the number, and counts only that number's subscriptions.

**Test.** `NoticesTest.aSubscriptionForAnotherNumberOrOfASwapsOldSimRenewsNothing`.
