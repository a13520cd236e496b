# After a site's death, the backup read most rows again

**Found by** the developer of [the new scan](scan-races-the-feeds-ring.md), a model, who tried it on 96 partitions at the storm's 75,000 ULRs a second.

**How it showed.** With 4 million subscribers, the continuous backup was current again only after about 60 s, and grew by 270 MB meanwhile.

**Cause.** A ULR whose former MME is away touches its row, and a site's death makes many MMEs away. The replicated marks have one index for each 64 rows, so a scan sent 63 whole rows too many for each.

**Fix.** Beside each mark, a replica keeps a bit for each row that it saw being touched, and the entry since which those bits are complete. They are its own, so no format changes. A replica that has just loaded a snapshot goes by the marks for all before it.
Finer marks would have changed the snapshots, and cost a byte a row for one in eight.

**Cost.** A quarter of a byte for each subscriber. Rows whose neighbours are touched without a pause of 131,072 entries gather bits, and at worst are sent as before.

**Measured.** In one run each, the backup was current after between 55 and 65 s before, and in under 15 s now.

**Tests.** `BusyFeedTest.aScanSparesTheNeighboursOfARowThatWasTouched`. `FeedPageTest` holds that no touched row is left out.
