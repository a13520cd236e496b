# After an overtaken ULR, a copy of the standing one got 3002

**Found by.** An independent tester of cancels and SMS routing.

**How it showed.** A ULR waited for a CLA and was overtaken. The winner's retransmission then got 3002, for 10 of 10 phones, while texts
were routed to it.

**Cause.** The overtaken ULR's key was stored as the row's newest, and only a copy of the newest succeeds.

**Fix.** It is stored behind the standing one, which is also its place in the order.

**Cost.** None.

**Test.** `RegistrationsTest.aCopyOfTheStandingUlrSucceedsAfterOneThatItOvertook`, and the planted bug `overtaken-ulr-is-the-latest`.
