# An import still stored keys that its file called encrypted, and missed a header

**Found by.** An independent tester of the earlier fixes of imports.

**How it showed.** `Encrypted: KI1 OPC1 KIC1 KID1` passed, as did a TUAK heading with more than two words before the name. A second header behind `#` was skipped, so K and OPc changed places.
A first srsRAN row with a damaged IMSI and no keys vanished. Two sound files were refused: one that names COMP128 for 2G, and one with an ICCID in a note of two lines.

**Cause.** A line that named another secret was excused unless it also had a word from a list of names for our keys, and no such list is whole.

**Fix.** The list is turned round: such a line is excused only if all its other words tell how something is protected. A header in a comment that differs from the standing one stops the import.

**Cost.** More harmless headings about PINs and OTA keys are refused, with a message that says to remove the line.

**Tests.** `MisreadFilesTest.statedEncryptionStopsTheImport`, `onlyTheAlgorithmForLteMustBeMilenage`, `aSecondHeaderBehindACommentsMarkIsNotPassedOver`, `aNoteOfTwoLinesMayMentionAnIccid`, `aDamagedFirstRowOfSrsranIsNamed`.
