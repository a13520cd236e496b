# Narrower rows

## Problem

A site held 231 bytes a subscriber at 40 million, against a goal of 200. The tables took 182: a subscriber's row 120, its lane's row 28, its number 20, and two indexes 13.4. The aim was 160, with no more cache misses.

## What each change gave

| Change | Bytes saved |
|---|---|
| Columns of bits: 51 for a number, 46 for an offset or a log index, 13 or 14 for an id | 10 |
| The walk count, and all waiting SMS centres but the first, in a table of their own, behind a flag | 8 |
| A number's row: 51 + 51 bits, and a version of 26 that may wrap | 4 |
| The lane's last SEQ in 48 bits | 2 |

`hss_shard_table_bytes` gave 182.1 bytes a subscriber on 0.6.0 and 158.2 now. Both had 1,250,000 subscribers in 8 partitions, which fills a partition as 40 million fill 256.
A subscriber that has ever had two centres waiting, or a walk, costs 17 to 23 bytes more for good. If all did, the tables would be back at about 177.

The table below counts the cache lines that the look-ahead fetches, beside the index's, as a mean over the rows' alignments. They are computed: we did not count misses, nor time this change by itself.

| | Before | Now |
|---|---|---|
| AIR | 4.1 | 3.1 |
| ULR, at each site | 2.75 | 2.6 |
| SRR, by number | 4.0 | 2.9 |

Most of that gain is not from the packing. The look-ahead fetched the whole row, though an AIR reads 50 bytes of it and an SRR 61.

## What we did not do

| Option | Why not |
|---|---|
| Subscriber and lane in one aligned row of 128 bytes, so two lines for an AIR | It would fit exactly. But a lane's row is this site's own and must outlast a state from the owner, so a page could no longer be loaded or sent with one copy |
| Rows of 96 bytes | The fields need 816 bits. One of the three remembered ULRs would have to go, and old logs would replay differently |
| All four waiting centres in the side table | Every phone that was ever off for a text would get a second row |
| Indexes of 1.5 × 2^k slots, filled to 0.8 | 3.4 bytes at 40 million and less at other sizes, for longer probes |

Our first sum came to 159.4 and forgot the last, part-filled page of each table, which adds 0.8. The profile's id and the log index gave up the two bytes that were missing.

Rows of formats 1 to 4 are converted as a checkpoint loads. A lab of 0.6.0 with those 1,250,000 subscribers was started on the new code, and answered a checked load rightly.
