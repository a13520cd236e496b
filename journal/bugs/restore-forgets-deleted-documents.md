# After a restore, a stale write revived a deleted document

**Found by** a reader of the code, a model.

**How it showed.** A GET, a PUR that deletes, a restore, and a PATCH with the number read plus 1 brought the document back.

**Cause.** No backup had [the marks of deletions](api-revives-a-deleted-document.md).

**Fix.** A backup's row holds each mark as an empty document, which a restore's write stores as a mark. Exports and dry runs leave them out.

**Cost.** A name and about 12 bytes for each mark, of which a subscriber has at most 16.

**Test.** `RestoredImsTest.aStaleWriteStillRevivesNoDeletedDocument`.
