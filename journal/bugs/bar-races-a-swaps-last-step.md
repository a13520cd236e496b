# A bar that raced a swap's last step missed the customer

**Found by** an independent tester of the all-or-nothing swap, a model.

**How it showed.** 12 of 40 bars found the SIM `swapping` and got 200, and the new SIM was not barred.

**Cause.** The write lost its race with the last step, and was planned again on the `swapped` record. That refused every change that means the customer, but for a bar.

**Fix.** A bar of a `swapped` SIM, which has no service, gets 409 and the new SIM's IMSI.

**Test.** `ServiceRulesTest.aBarThatComesTooLateForASwapIsRefused` failed without the fix.
