# A PUT activated a SIM by omission, and an edit of a document was ignored

**Found by:** A reader of this journal, a model.

**How it showed:** A PUT without `status` gave service to a SIM in stock, or to a swapped one that may be stolen. A document that was edited inside an answer's `state` got 200, and was not stored.

**Cause:** A PUT gives every absent field its default, and the whole `state` is passed over.

**Fix:** Such a PUT or bulk row gets 409, unless it sells a SIM in stock by giving it a number. From level 8 on, `state` has a checksum of itself, and an edit gets 400.

Our first fix compared `state` with the record, which cannot tell an edit from a stale reading. It caught only a document with the stored one's sequence number or the next, and refused a sound answer once a document had been deleted and created anew. That rule remains for an answer without a checksum.

**Test:** `WritesTest.aSimIsNotActivatedByLeavingItsStatusOut`, `anEditInsideTheStateOfAnAnswerIsRefused`, which was an expected failure, and `WriteIntentTest`.

**Cost:** A program that relied on the default must send `status`, as the project's own load now does. Each subscriber's `state` is encoded twice, in lists too.
