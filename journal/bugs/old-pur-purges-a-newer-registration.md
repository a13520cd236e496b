# After a short stall, an old PUR purged a newer registration

**Found by.** An independent tester of cancels and SMS routing.

**How it showed.** A site's links stalled for 0.3 s. An MME sent PURs there, and 100 ms later registered the phones again through another
site. Up to 14 of 24 ended up purged.

**Cause.** A PUR was dated by the end of its replica's log. A deposed owner's last entries never commit, and the next owner gave their
indexes to later requests, so the newer ULR looked older than the PUR.

**Fix.** A PUR is dated by committed entries only. If it then yields, it is tried again with the log's end, once that is known to have stayed.

**Test.** `ArrivalTrapsTest.entriesThatADeposedOwnerLosesDoNotDateAPur`, and the planted bug `pur-is-dated-by-lost-entries`.
