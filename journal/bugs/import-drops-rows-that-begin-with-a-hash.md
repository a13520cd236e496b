# An import dropped rows that begin with #

**Found by** an independent tester of provisioning.

**How it showed.** Cards whose first cell was `#N/A`, `#REF!` or an order's `#1042` were neither stored nor named. A header that
began with a column `#` was not found.

**Cause.** `Text` took every line that begins with `#` for a comment, before any reader saw it. Lines above the header, and a
vendor's lines with `*`, were dropped as silently.

**Fix.** A table's reader looks at a marked line that has card data. If it is sound only without the mark, it is a card that
someone commented out, and gets a note. If it is sound as it stands, or fills the table and is damaged, it is refused. Every other
skipped line that may hold a card gets a note, in every format.

**What lost, and wrong guesses.** The first plan was a list of spreadsheet error values. They are translated (`#NV`, `#BEZUG!`),
and the list would not have caught `#1042`. Storing `#1042` is unsafe, since it reads exactly like row `1042` commented out.
Taking every commented header for a header is unsafe too: an old one in another order would swap K and OPc.

**Cost.** A card that is commented out in a table whose first column is dropped now makes the import exit 1. A title with a long
number gets a needless note.

**Test.** `MisreadFilesTest.aRowThatBeginsWithAHashIsRefused`, `aCardInACommentOrATitleIsNoted` and
`aHeaderMayBeginWithAColumnOfRowNumbers`, which all failed before.
