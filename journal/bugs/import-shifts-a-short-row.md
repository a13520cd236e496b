# An import stored a short row with its columns shifted

**Found by** an independent tester of provisioning.

**How it showed.** In a table split by blanks, a card with an empty OPC cell was stored with its OTA key as its OPc, and a data
SIM got its PIN as its number. The import exited 0.

**Cause.** A row was short only if it ended before the last column that the import reads. That is sound where an empty cell keeps
its place. Between blanks it leaves no trace, and every later cell moves left.

**Fix.** Where blanks split the cells, a row must have as many as the header names.

**What lost, and wrong guesses.** One rule for every separator would be simpler, but spreadsheets leave out trailing empty cells,
and there the place of each cell is certain. A row that lacks one cell and has a blank inside another still has the right count.
Nothing in such a line tells it from a sound one.

**Cost.** A table in aligned columns whose last, dropped column is sometimes empty now has those rows refused.

**Test.** `MisreadFilesTest.aShortRowIsRefusedWhereBlanksHideItsEmptyCell`, which failed before.
