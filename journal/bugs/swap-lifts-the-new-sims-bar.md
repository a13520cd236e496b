# A swap lifted the new SIM's own bar

**Found by** a tester, which was a model. It barred a blank SIM, as after the theft of a box, and swapped a customer onto it. The swap got 200, and the SIM was unbarred.

**Cause.** The new SIM takes the whole service of the old, its bar included, and `SimSwap` never looked at what that overwrote.

**Fix.** The swap gets 409. Keeping the bar would have moved the customer onto a dead card. The swap begins on the version that was judged, so a bar that races with it is seen too.
A swap that a restore left open may still end on a barred SIM if that lifts no bar.

**Test.** `AtomicSwapTest.aSwapOntoABarredSimIsRefused`, the rule in `SwapModel`, and the planted bug `swap-lifts-a-bar`.
