# Cancels of long ago held an update back

**Found by.** A model that read the code. Shown in a unit test.

**How it showed.** After 130,000 CLRs at 5,000 a second, the agent dropped the next IDR's copy, which then had to wait for a retry.

**Cause.** End-to-End ids were charged only when an IDR asked, so all since the last IDR counted as one burst.

**Fix.** Each notice settles the account.

**Cost.** A few additions for each CLR and ALR.

**Test.** `PeerTimingTest.cancelsAtAModestRateHoldNoLaterUpdateBack` failed before.
