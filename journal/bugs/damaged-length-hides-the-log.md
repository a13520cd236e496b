# A damaged length hid the frames behind it

**Found by.** An independent tester, a model, as a lead. We reproduced it in a unit test, not on real processes.

**How it showed.** With no witness, as after a reboot, bit 9 of a frame's word was flipped in the last segment. The start took that for a torn write and set nothing aside, so the sound frame behind it would have gone with the next truncation.

**Cause.** The reader trusted the bad frame's length to find what lay behind it. A length that had grown spanned the rest of the log.

**Fix.** It looks for a later batch's frame at every place behind the bad one. A torn last frame still sets nothing aside. At first it knew such a frame only by opening it under the next index,
which missed two damaged frames in a row. It now [goes by the shape](early-rebuild-hides-a-waiver.md).

**Left.** The lead also said that a waiver is then accepted. A waiver does not look at files that were set aside, so this fix does not change that: it keeps the data.

**Cost.** One pass over the rest of the last segment for each shard at a start, which is up to 256 KiB of zeros.

**Tests.** `AsideTest.noFlippedBitInALengthHidesTheFramesBehindIt` failed before. `aTornLastFrameSetsNothingAside` is its control.
