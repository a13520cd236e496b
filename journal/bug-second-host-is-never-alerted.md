# A second host with the same SC-Address was never alerted

**Found by.** An independent tester of cancels and SMS routing.

**How it showed.** Two hosts left one address. The second was told that it was stored, and only the first, which was out of service, was
owed the ALR.

**Cause.** The waiting list and the owed alerts were keyed by the address alone.

**Fix.** Both are keyed by host and address. In a full list, a new host replaces another of its address.

**Cost.** A centre with several hosts takes several of the list's four places.

**Test.** `MessageWaitingTest.eachHostOfOneAddressIsAlerted` and `aFullListStillTakesTheLatestHostOfAnAddress`, and the planted bug
`one-alert-for-an-address`.
