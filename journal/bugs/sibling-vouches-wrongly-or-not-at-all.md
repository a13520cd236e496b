# A sibling vouched for a replaced host, or for nobody after its restart

**Found by** a reading of the journal and a review of the code, both by models. We showed both in the simulator. **Fixed.**

**How it showed.** c was suspended. A node of b was cut off while a host of a was replaced. It later vouched for the old host, and its sibling's empty disk took the old data.
And if a lost node's siblings had all restarted, it was never rebuilt.

**Cause.** A node's memory of generations vouched for as long as its process ran. That says nothing of what it has missed.

**Fix.** The memory is in the witness, and vouches until the node has heard no other site's replica for a minute. It counts again once the node sees its own site's replica serve.
Keeping it in the witness alone, as the review proposed, would have made the first case more likely: a node that was down for a day would have vouched.

**Cost.** 128 KiB of each witness. Beside a dead site, a node that is lost in a split of over a minute is no longer rebuilt without an operator.

**What is left.** A host that is replaced without `replace-node`, and filled, within that minute. The promises ask that such a host be stopped.

**Tests.** `EmptyDiskTest.itDoesIfThatSiblingWasCutOffWhileAHostWasReplaced` and `StuckHealingTest.soItIsBesideADeadSiteAfterAllItsSiblingsHaveRestarted`.
