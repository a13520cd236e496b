# `+44 (0)7700 900555` was stored with its 0, and an import refused numbers with blanks

**Found by.** A tester of the console, in a browser, and an independent tester of imports.

**Cause.** The console took the brackets out and left the trunk prefix, so texts to the true number found nobody. The importer took out nothing.

**Fix.** Both leave out blanks, dashes, brackets, and a `(0)` that follows digits. The importer keeps dots, so that `4.47E+11` and `447700900555.0` are not read as other numbers.

**What failed.** The console's test first changed a subscriber that another test's load checks, which rightly reported a violation.

**Cost.** None.

**Tests.** `ConsoleTest.aTrunkPrefixInBracketsIsNotPartOfTheNumber`, `MisreadFilesTest.aNumberMayHaveTheMarksThatPeopleWrite`.
