# Mending could take the number from the new SIM of a swap

**Found by** an independent tester of fixes, a model, by reading. The test below confirms it. Nobody has shown it with real processes.

**Cause.** In the middle of a swap, both SIMs have the number. After a loss of changes, the mender takes a number from one of two holders, unless that one is in a swap.
Below level 8 the new SIM has no reservation, so nothing on it shows the swap. It lost the number, and then the old SIM gave it up too. The same followed at any level if the swap ended between the mender's look and its write.

**Fix.** The mender reads the other holder too, and last. It leaves the number if that one no longer has it, or is being swapped to this SIM.

**Test.** `ProvisioningTest.mendingTakesNoNumberFromTheNewSimOfASwap`.
