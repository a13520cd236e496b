# Lossy links can move an owner that is well (open)

No request fails, and no answer is wrong.

**How it showed.** With 1% loss and 20 ms of jitter for 33 s, the term changed in the tenth telling of `TakeoverTest`. In 300 fresh tellings it changed once.

**Cause,** by reading. A repair holds a connection up for about 100 ms, and a takeover needs only 90 ms of silence at one follower and 120 ms at the other. Losses on both of the owner's links at once look like its death.

**Remedy,** not tried. The silence could be lengthened while a link is seen to lose packets, at the price of a slower takeover then.

**Test.** `TakeoverTest.norDoTheyMoveTheOwner` is expected to fail. It fails by chance, so a change that shifts the draws can make it pass without mending anything.
