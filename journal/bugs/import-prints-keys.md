# An import in the wrong format printed every key

**Found by** an independent tester of provisioning.

**How it showed.** `hss import subscribers.json`, with `--format` left out, printed "ignoring the columns" with K and OPc for
every card.

**Cause.** Split at blanks, each line of JSON has the cells `imsi` and `k`, so it passed as a header, and its other cells as the
names of columns.

**Fix.** A line with card data is never a header. A column's name is printed only if it is too short to be a key, which also
covers a vendor's `var_Out`.

**What lost, and wrong guesses.** Masking the names alone would have left each such line a header, and so a card that is silently
dropped.

**Cost.** A header with a number of twelve digits in it is not recognised.

**Test.** `MisreadFilesTest.noMessageHoldsAKey`, which failed before.
