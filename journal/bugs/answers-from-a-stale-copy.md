# Lists, counts and a refusal came from a stale copy

**Found by:** An independent tester of customer care, a model.

**How it showed:** Just after a heal, a site counted 5,680 of 100,000 subscribers, and a bar got 409 for a number that the subscriber no longer had. At a slow site, `GET /numbers/N` got 404 during a swap.

**Cause:** A search took any site's fresh answer for proof that the near copy was current. A PATCH took the number from the near copy, and passed the claim's refusal on. The look-up read the claim once, and it moved.

**Fix:** A search confirms its own site's copies, and has the owner confirm each step in any other. A refusal of a number that came from the record holds only if the record is current. Look-ups and dry runs go on until the claim stands still.

**Test:** `CurrentReadsTest`, and the client's `ProvisioningTest.noNumberIsRefusedThatOnlyAStaleCopyHas`. The same loop in `GET /numbers/N/sites` has none.

**Cost:** At a lagging site, a round trip for each 8,000 rows. One more for a number that was given up.
