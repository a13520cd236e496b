# An address that two had shared was given to a third

**Fixed** for up to four holders.

**Found by** an independent tester of the operator's tools, a model, on real processes.

**How it showed.** A `restore --only` left two holders of a static address. The operator took it from the later one. A third subscriber could then have it, beside the first.

**Cause.** An address had one claim, which the restore left with the other holder. Once that one had given the address up, the claim led to nobody.

**Fix.** A holder that may share takes the next free of four claims. Any other write of an address that was ever claimed also looks at those, which costs it one more read.

**Still open.** A fifth holder gets no claim. We set that bound since each holder tries the places in turn, and data from 0.8.0 can have thousands on one address.
By the code, a SIM swap of one of the holders also loses a claim, since it passes on only the first place. `hss subscriber mend-numbers` mends both, once the holders are parted.

**Test.** `RestoredAddressTest.theLastOfSeveralHoldersKeepsItToItself`. `soDoesTheLastOfFive` is expected to fail.
