# A stray quotation mark swallowed the cards below it

**Found by** a reading of the code by someone who did not write it.

**How it showed.** One remark began with a quotation mark, and another ended with one two rows on. The cards between vanished, and
the import exited 0.

**Cause.** That is valid CSV: one cell of three lines. The column was a dropped one, so nothing looked inside it.

**Fix.** A cell of several lines that holds the separator and card data is taken for a stray mark. Its first line is refused, and
the others are read again as rows. A mark that never closes costs one row too, where it used to end the import.

**What lost, and wrong guesses.** Refusing every continuation line that has card data fails a sound row whose remark stands before
its keys. So the test is on the cell. Reading on to the size limit for each stray mark would take quadratic time, so the search
stops at the first card.

**Cost.** A true remark of several lines that holds both a separator and a long number has its row refused.

**Test.** `MisreadFilesTest.aStrayQuotationMarkCostsOnlyItsRow`, all four cases of which failed before.
