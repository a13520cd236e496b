# A backup or a reader of the feed that fell behind scanned for ever

**Found by** a tester, which was a model, on real processes with a few partitions of full size at their full rates.

**How it showed.** In the storm, with 417,000 subscribers a partition, a continuous backup whose site died or that paused for 3 s never became current again. A restore offered only the state from before.
With partitions of 2 million, `hss backup FILE` never ended beside ordinary ULRs, and a reader of registrations that had been away for 5 s never got `current`.

**Cause.** The events since a scan's beginning had to wait in the ring until the scan had ended. The ring held 2,300, or 3 s of the storm, and a scan took longer. So another scan followed, and another.

**Fix.** [The events go on beside the scan](../change-feed.md#joining-a-scan-to-the-events). The ring then needs to span only the time between two reads, and one scan is enough.
Two sizes were wrong too. At 7,400 ULRs a second the ring was shorter than the follower's half second between reads, and a page of 48 KiB held less than changes in a round trip. Both now follow the partition's rows.

A full backup's or an export's last rounds also carried every phone that had moved meanwhile, which only a continuous backup's pieces need. From level 10 on they leave those out.

**Cost.** Until a follower prints `following`, its first full backup has each phone where its row was read. While a reader watches, the rings take 2.5 bytes a subscriber, where they took 320 KB a partition. A row that changes during a scan, ahead of it, is sent twice. Cursors and files are as before.

**Tests.** `BusyFeedTest` turns the ring over six times in a scan, and demands one scan. `CopiesUnderLoadTest` does the same in the simulator, where half of the seeds with readers now have a ring of eight events. The planted bug `feed-scan-races-its-ring` has the old rule.

**Measured,** in single runs with three sites on eight cores of a busy machine:

| | 0.9.0 | Now |
|---|---|---|
| The follower's site dies in the storm: the backup's age after 15 s, and after 85 s | 15 s, 85 s | Under 1 s both times |
| A single backup of 2 × 2 million beside 1,300 ULRs a second each | Still growing after 300 s | 185 s, of which about 170 copy the rows |

[`hss lab recoveries`](../../docs/development/measurements.md#recoveries-under-the-storm) has more. Its first run, before the moves were left out and on a host that stole much of the time, had no current backup after 600 s. It kept no timeline, so we only infer that its pages were held to their slowest pace.
