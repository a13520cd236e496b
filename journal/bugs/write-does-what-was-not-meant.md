# A PUT activated a SIM by omission, and an edit of a document was ignored

**Found by:** A reader of this journal, a model.

**How it showed:** A PUT without `status` gave service to a SIM in stock, or to a swapped one that may be stolen. A document that was edited inside an answer's `state` got 200, and was not stored.

**Cause:** A PUT gives every absent field its default, and the whole `state` is passed over.

**Fix:** Such a PUT or bulk row gets 409, unless it sells a SIM in stock by giving it a number. A document inside `state` gets 400 if it differs from the stored one and has that one's sequence number or the next. Other edits there cannot be told from a stale reading, and are still passed over.

**Test:** `WritesTest.aSimIsNotActivatedByLeavingItsStatusOut`, and `WriteIntentTest`.

**Cost:** A program that relied on the default must send `status`, as the project's own load now does.
