# An MME kept Teleservice-List after SMS was withdrawn

**Found by.** An independent tester's record, a model's, in which ten MMEs kept it. In the one that was traced, a NOR had come first.

**Cause.** A DSR withdrew SMS only from an MME that was registered for it. An MME that ends that registration by a NOR still holds the list.

**Fix.** The NOR leaves a mark in the row, and the next loss of SMS then sends the DSR. The mark is the bit for "its number does not count",
which means nothing else beside an MME with no number.

**Cost.** One more DSR in that case.

**Test.** `UpdatesTest.anMmeThatGaveUpTextsStillHearsThatTheyAreWithdrawn`. The simulator had excused the list at any MME that gave up texts,
and now does so only while the profile has SMS. Even so, 1,500 seeds missed the planted bug `given-up-texts-are-not-withdrawn`, so it names that test.
