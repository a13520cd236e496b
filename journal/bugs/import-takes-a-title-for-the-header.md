# A title that names the IMSI and the Ki made an import refuse every card

**Found by** an independent tester of provisioning.

**How it showed.** Under `IMSI and Ki list for batch 7`, every row was refused for having 1 cell of 7.

**Cause.** The first line that named two known columns, under any separator, became the header and fixed the separator.

**Fix.** `Header.find` reads on to the first card, and takes the last line above it that the card fits. The others are titles, and
are checked for signs of encryption. Joined files go the same way.

**What lost, and wrong guesses.** Letting a later header replace the title comes too late: by then a title that mentions the SQN
has ended the import, and one that mentions encryption has escaped the check.

**Cost.** None known.

**Test.** `MisreadFilesTest.aTitleMayNameTheColumns` and `aTitleBetweenRowsLeavesTheHeaderStanding`, which failed before.
