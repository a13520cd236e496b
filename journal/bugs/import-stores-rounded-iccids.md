# An import stored rounded ICCIDs, and refused true ones

**Found by** an independent tester of provisioning, a model. An earlier audit, by a model too, met the refusal.

**How it showed.** `--update` exited 0, and 400 of 400 cards shared one ICCID. And an export did not import again if a stored ICCID ended in zeros and failed its check digit.

**Cause.** The check digit alone decided, row by row. One rounded value in ten passes it, and a whole batch shares that value.

**Fix.** `RoundedIccids` [judges by the file and the cluster](../rounded-iccids.md).

**Cost.** A true ICCID that looks rounded is refused in a file of one card. Each such row makes the import read up to 10,000 rows ahead, and ask the cluster once.

**Test.** `RoundedIccidsTest` and `RoundTripTest`. The case of the failed check digit moved from `FormatsTest` to the first.
