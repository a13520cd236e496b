# A file that was joined onto a card's line was read by the wrong header

**Found by** an independent tester of imports, on the real system.

**How it showed.** `cat a.csv b.csv`, where the first file had no last line break. The second file's header, or its comment that the keys are encrypted, became
the tail of a card. Its cards were stored with ciphertext as keys, or with OP as OPc. With a comment the import even exited 0.

**Cause.** A line with card data was never taken for a header or a sign.

**Fix.** A line that ends in a header stops the import. When a second header shows that files were joined, the last cell of the card above it is read as a title.
A vendor file already stops at its second batch.

**What failed.** The first fix looked for a sign of encryption behind the keys of every card. An independent tester of it showed within minutes that it stopped sound files:
a column with `3DES_CBC`, the customer TK Maxx, and an address in Ottawa's K4A. It also missed a header behind a last comment or total.
The second fix still took a product named Dual IMSI for a header. The tester saw the rule that holds: a joined header gives a card more cells than the table has.

A later independent tester of data joined two files that quote every cell, and all of the second's cards were stored with wrong keys. The line was cut before `imsi`, which was inside the quotes.
Trying the same mistake elsewhere showed three more: a quoted file before an unquoted one, a header that begins with its key (`eki,opc,imsi` passed for the standing `ki,opc,imsi`), and a last card
so short that the table had room for the header. Names are now looked for at the ends of cells. Where the table has room, it takes the IMSI and both keys, so that remarks do not count.
The cost: a card that runs into a copy of the standing header now stops the import too, where only that card was refused.

The next tester of data found seven more seams that stored wrong keys or numbers: a header behind an empty row, a total or a comment that ends in a blank (exit 0), two vendor files, a vendor file
and a table in either order, and updates without keys. Each patch had asked what a seam looks like, and only `CsvReader` asked. `Seams` now has one rule for tables and vendor files: once a line has named
the IMSI and another column, a card that may belong under those names stops the import. Waiting for that card is what lets titles and closing remarks pass. srsRAN's reader stops at a refused line that names columns.
Three more turned up on the way: a total that runs into the first name of a header that is then taken (`Total: 2op,ki,imsi`), a header behind a cell of two lines, and, from a long run of the property test,
a table with tabs and empty cells below a vendor file with the same names.
The cost: a remark between cards that reads like a header, such as `# IMSI, Ki, and so on`, stops the import. So at first did a second header that begins with `SIM ICCID` or `OTA key`, and a legend above a vendor's first card.
A tester showed that, and those load again: only a stored column that no other cell names can be hidden.

A tester of that rule found a header whose keys have names that we do not know, such as `IMSI,Ki (hex),OP (hex)`. It was one refused row. A cell that is just `IMSI` now raises the same doubt.

Two more testers got past that with such a header behind a card or a `#`, with `IMSI (dec)`, and with a comment whose separator was not the table's. All stored OP as OPc.
The rule for them goes by shape: split by any separator, the line has the IMSI's name above the next card's IMSI, and a cell above each other cell. A cell that merely ends in IMSI would have stopped at `# shop 2, sorted by IMSI`.
Between blanks every sentence has that shape, so there it takes three known names, and exactly a word for each cell. Unknown names between blanks in a comment are still missed: `# IMSI Secret Operator` has the shape of `# IMSI range 2`. A test of that, and one of the cost, are expected to fail.
The cost: `# IMSI, shop 2, London` stops a table of three columns. Thirteen new cases of `JoinedFilesTest` failed without the rule.

A tester of that rule had sound files stopped by `# source: /srv/sim/imsi/2027/batch2.csv`, by `# Sorted by IMSI, ascending, on Monday`, and by a repeated header with a unit.
So in the middle of a comment the word now counts only if it runs into the text before it, or beside a second known name. `IMSI No.`, `IMSI number` and `IMSI (MCC+MNC+MSIN)` count too. Seven more cases failed first.
The tester then had `/srv/by_imsi/` stop a file, which now passes. A comment that begins `# IMSI number, ...` still stops one, as does a path in a card's remark above a card with none.
`# IMSI dec,Ki hex,OP hex` and `# Columns: IMSI,Ki value,OP value` are still missed. Each rule that takes more of these stops more sound files.

**An option that lost.** Splitting the line would give the same result as a clean file. But nothing shows where `12345678` ends and a title that begins with a digit starts, and
a wrong cut would store a wrong cell.

**One rule in place of the seams.** Seven rounds had each asked what a seam looks like, and the answers had begun to stop sound files. `Doubt` asks what a sound line looks like: a card, the same header again,
a comment, or empty. After any other line no card is taken until the header comes again. `Seams` is gone, and so is the change of header in mid-file, since `hss import` now takes several files.
With no second header, nothing need read a card's last cell as a title, so a remark such as Transport for London passes.

| Tried | Result |
|---|---|
| Stop at every line that is no card | One mistyped key would end an import of millions, and so would a total. A line with card data, a card's width and no word IMSI is now only refused, and the stop waits for the next card. |
| Trust every comment | `# end of batch` without a line break hides the next file's header. A comment that lists columns otherwise still raises the doubt. |
| Demand every cell of the header, which would make a joined line always too wide | Editors drop empty cells at the end. In its place, a card whose remarks read like a header may not be followed by a narrower one. |
| Delete most of `KeySigns` | Its words judge the titles above the header, where the rule says nothing. Only its memory of those titles went. |

The property test passed 4,000 joins, and then failed twice in a run of 300,000: a `var_Out` fits into one dropped cell. With a check for that, all 300,000 passed.

**Cost.** A file whose header changes, or that has a title between cards with no header behind it, must be split. A comment such as `# IMSI/Ki/OPc, as OP was lost` stops an import.

**Unknown names between blanks.** `# IMSI Secret Operator` long passed as a comment, for its likeness to `# IMSI range 2`. It now raises the doubt: it has a word for each cell, the IMSI's in its place, and neither a number nor a word such as "and", which an older test of remarks demanded. `unknownNamesBetweenBlanksInACommentStopATable` was an expected failure until then. The cost: `# IMSI range London` stops a table of three columns.

**What is left.** A second part with no header at all leaves no trace, and so is a limit.
A title that runs into a card's last cell, and leaves it valid, is stored with it, since no bytes tell the two apart. It is caught only where the first file begins with a digit too, and the cell is a number.

**Test.** `MisreadFilesTest.aFileThatWasJoinedOntoTheLastCardsLineStopsTheImport`, seen to fail first, as were 8 of the 9 cases of `soDoesOneWithQuotesOrAShortRowOrItsKeysFirst`; `aWarningThatWasJoinedOntoTheLastCardsLineCounts` and `aRemarkBehindACardIsNoOtherFile`.
`JoinedFilesTest` joins generated files of all four formats. `aRemarkAboveASecondHeaderIsNoWarning`, `aJoinedWarningCountsWithNoHeaderBelowIt`, `aTitleOfDigitsIsNoPartOfTheNumberAboveIt` and `aRemarkInTheShapeOfAHeaderCostsNoCard` failed before the one rule. Its property, and the five cases of `theLineAndTheRemedyAreNamed`, were seen to fail first.
