# An API write revived a document that a server had deleted

**Found by** an independent tester of Cx and Sh, a model, on real processes.

**How it showed.** A GET, a PUR that deletes, and a PATCH with the number read plus 1 gave 200.

**Cause.** A deletion left no mark, and a new document takes any number, which imports need.

**Fix.** From level 8 on, a subscriber remembers its last 16 deletions. Such a document comes back only with the number 0.

**Cost.** The marks do not follow a swap, and were [at first in no backup](restore-forgets-deleted-documents.md). A stale write with the number 0 still passes, as a PUR would: it is the same as a creation.

**Test.** `RepositoryTest.theOperatorRevivesNoDeletedDocument` failed without the fix.
