# Two subscribers had one static address, or one number

**Found by:** The project's own known issues.

**How it showed:** A write did not check that an address was free. After a waiver, a number stayed with both its former holder and its next.

**Cause:** No partition knows all addresses. And each partition loses changes of its own.

**Fix:** An address is claimed in the number directory, under a hash of its APN and prefix, and a swap passes the claim on. Our first version disowned the former claimant just as for a number, which alerted its waiting centres for the hash, and dropped them. A random run of the simulator caught that. The exception needs level 8. A restore may still store two holders, and `hss subscriber mend-numbers` claims what an earlier release stored. The mender takes a number from the holder whose partition lost changes, if the other's lost none. If both did, the one that gets its texts keeps it. We first left that pair to the operator, since taking a number deletes repository data. But the number moved among the lost changes, so taking it either repeats an acknowledged change, or loses only what the waiver has given up. The verdict waits for 3 s: at first a round that had heard only some of the doubts took numbers away behind the back of the next, and left their claims unmended.

A put with a new number or address is refused during the doubt. If its claims are over 1.5 s old it reads them again (`NewClaims`), and the mender begins 3 s late. So it sees every put that rests on a lost claim.

**Test:** `LostNumbersTest.norIfBothLieInPartitionsThatMayHaveLostChanges` and `aStoredAddressIsNotGivenAwayEither`, which were expected failures, `ProvisioningTest.aPutThatWasHeldUpLooksAtItsClaimAgain`, `OneHolderTest`, `ProvisioningTest.aStaticAddressHasOneHolder`, and `LostNumbersTest.noTwoSubscribersAreLeftWithOneNumber`.

**Cost:** A round trip and a row of the directory for each new address. Two subscribers that trade addresses need a write between that frees one. A new address gets 503 while claims are being mended, which takes 3 s longer.
