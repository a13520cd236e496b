# A restore forgot the SMS centres that waited

**Found by** the author of the continuous backup, a model.

**How it showed.** No alert came for a text that had been held before the loss.

**Cause.** No backup held the waiting lists, or the alerts that were owed.

**Fix.** Format 5 has both. A restore alerts each centre at once, since the phone may have come back after the backup ended. If it has not, the centre waits again.

**Cost.** A continuous backup takes a row for each change of a list. Each held text is tried once more.

**Test.** `BackupContentsTest.itNamesItsClusterAndTheCentresThatWait`, and `FeedPageTest`.
