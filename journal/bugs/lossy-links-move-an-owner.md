# Lossy links can move an owner that is well (open)

No request fails, and no answer is wrong.

**How it showed.** With 1% loss and 20 ms of jitter for 33 s, the term changed in the tenth telling of `TakeoverTest`. In 300 fresh tellings it changed once.

**Cause,** by reading. A repair holds a connection up for about 100 ms, and a takeover needs only 90 ms of silence at one follower and 120 ms at the other. Losses on both of the owner's links at once look like its death.

**No remedy that keeps a takeover quick.** A link that has been seen to lose packets already gets a round trip more, and [the false takeovers that we traced](overtaken-entries-isolate-a-follower.md) all came as the loss began.
Until the repairs arrive, two first losses give the followers just what a death gives them. So only a longer wait for every dead owner would end them.

**Test.** `TakeoverTest.norDoTheyMoveTheOwner` is expected to fail. It once waited for the two losses to meet by chance, so any change that shifted the draws could make it pass. It now begins with them.
