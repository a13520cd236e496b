# A second host with the same SC-Address was never alerted

**Found by.** An independent tester of cancels and SMS routing.

**How it showed.** Two hosts left one address. The second was told that it was stored, and only the first, which was out of service, was
owed the ALR.

**Cause.** The waiting list and the owed alerts were keyed by the address alone.

**Fix.** Both are keyed by host and address. In a full list, an address with several hosts gives a place up. At first it did so only for a
host of its own, and an independent tester showed that four hosts then kept every other centre out.

**Cost.** A host that has given its place up is not alerted, though another of its address is. Alerting it would make it ask again and
displace the next, for as long as the phone is away.

**Test.** `MessageWaitingTest.eachHostOfOneAddressIsAlerted` and `aFullListStillTakesTheLatestHostOfAnAddress`, and the planted bug
`one-alert-for-an-address`.
