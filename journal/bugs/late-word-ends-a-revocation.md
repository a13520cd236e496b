# Late word of the old HSS's ULA ended a replaced SIM's cancel

**Found by** a reading of the code, by a model, and then shown by a test. It was not run on real processes.

**How it showed.** A phone left an MME, whose cancel stayed owed, and returned to it by the old HSS. Its keys were changed here before the agent's report of that ULA got through. The report then dropped the cancel, though that MME served the old SIM.

**Cause.** [Late word](parked-cancel-hits-a-phone-of-the-old-hss.md) spared its MME any cancel for a move, also one that new keys had since made part of a revocation.

**Fix.** Such a cancel becomes a withdrawal. Agents hold that back while the route stands, so a phone that the old HSS serves is still spared. It goes out if the route is taken out, and ends as any withdrawal does when the phone has gone back for good.

**Cost.** If that ULR was the new SIM's and the route is taken out, the phone attaches once more.

**Test.** `InsistentCancelTest.lateWordOfAUlrAtTheOtherHssExcusesNoMme` failed without it.
