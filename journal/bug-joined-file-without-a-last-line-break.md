# A file that was joined onto a card's line was read by the wrong header

**Found by** an independent tester of imports, on the real system.

**How it showed.** `cat a.csv b.csv`, where the first file had no last line break. The second file's header, or its comment that the keys are encrypted, became
the tail of a card. Its cards were stored with ciphertext as keys, or with OP as OPc. With a comment the import even exited 0.

**Cause.** A line with card data was never taken for a header or a sign.

**Fix.** `Seams` looks at what follows a line's last IMSI or key, in CSV, vendor and srsRAN files. A header there stops the import. So does a sign of encryption
that begins with a comment's mark, or grows out of a cell's digits.

**An option that lost.** Splitting the line would give the same result as a clean file. But nothing shows where `12345678` ends and a title that begins with a digit starts, and
a wrong cut would store a wrong cell. Looking for signs in every cell would refuse a profile that is named `tk`.

**What is left.** A title with no mark that is joined to a cell of letters is not seen. Its header on the next line is.

**Test.** `MisreadFilesTest.aFileThatWasJoinedOntoTheLastCardsLineStopsTheImport`, seen to fail first, and `aRemarkBehindACardIsNoOtherFile`.
