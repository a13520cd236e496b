# A state's transfer begins again after a cut

**Found by** the developer of [the kept log](log-is-trimmed-behind-a-state.md), a model, in the simulator.

**How it shows.** A transfer that loses one chunk is given up after 2 s, and that partition's state is sent again from its beginning. The same follows a new owner, or 2 s of the receiver's silence.
Partitions that have arrived stay. But a site never catches up over a link that breaks more often than one partition takes, which is 45 s for 2 million at 50 Mbit/s.

**Cause.** The sender encodes each chunk once, and keeps none. A link loses messages only when it closes or their way changes.

**What would end it.** The sender could keep its unconfirmed chunks, up to 17 MB, and send them again. A new owner would still begin anew, since it has no image of the same entry.

**Test.** `TransferTest.aTransferGoesOnAfterAShortCut` is expected to fail.

**State.** Open. No fix was tried.
