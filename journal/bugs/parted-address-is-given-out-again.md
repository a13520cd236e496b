# An address that two had shared was given to a third

**Fixed** from level 8 on.

**Found by** an independent tester of the operator's tools, a model, on real processes.

**How it showed.** A `restore --only` left two holders of a static address. The operator took it from the later one. A third subscriber could then have it, beside the first.

**Cause.** An address had one claim, which the restore left with the other holder. Once that one had given the address up, the claim led to nobody.

**Fix.** A holder that may share takes a further claim. Any other write of an address that was ever claimed looks at all of those.

The first fix had four places in a row, since each holder tried them in turn, and data from 0.8.0 can have thousands on one address. A fifth holder got no claim, and a SIM swap took the first place from whoever had it.
The places now form a binary tree, in which each IMSI has its own path (`FurtherHolders`). A swap passes on only the old SIM's own claim, and otherwise its new SIM joins the tree.

**Cost.** A holder makes about log2(n) claims. A write of an address that n subscribers once shared makes up to 3n reads, 256 at once. For one that was never shared it is one more read.
By the code, a dry run looks only at the first claim, so it can pass a row that the load then refuses.

**Test.** `RestoredAddressTest.theLastOfSeveralHoldersKeepsItToItself` and `soDoesEitherHolderAfterASwap`.
