# A restarted MME's ULR was taken for a copy

**Found by.** A reader of the code who had not written it.

**How it showed.** An MME restarted, and used an End-to-End id again for a phone that had returned. It got 3002, and texts went to the other
MME.

**Cause.** A ULR was known by its Origin-Host and End-to-End id alone.

**Fix.** A hash of the Session-Id goes into the key as well. It is added above the id's 32 bits, since a retransmission is dated by the id
that is read back from the key.

**Cost.** A hash of about 20 words for each ULR, not measured. A ULR from before the upgrade is not recognised after it, so its
retransmission falls under the rule of the 70 s.

**Test.** `EndToEndIdTest.aRestartedMmesUlrIsNewThoughItsIdRecurs`, and the planted bug `session-is-ignored`.
