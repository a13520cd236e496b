# The log, the witness and the tables

Figures are from short runs on a shared 32-core virtual machine with ext4, while other builds ran.

## What the witness must know

The first idea was an id and a count of batches. That misses three single-file faults, each of which
loses acknowledged data: a deleted snapshot; an older snapshot put back that the log still covers,
though the newer one came from a peer and not from this log; and a missing first segment, for a
partition that has no snapshot yet. So the witness also holds the truncation point and a digest of
the set of snapshots. A rename and a store to memory cannot be atomic together, so it holds two
digests, and accepts either while a change is under way.

## Cutting a torn tail

Truncating the file and appending to it would reuse AES-GCM nonces on the torn frames. Each start
therefore begins a new segment, whose header says where the previous one ends. Nothing is ever
rewritten.

## Sync time

2 KiB appends with `fdatasync`, 3,000 a run, alternately, in microseconds:

| | p50 | p99 | p99.9 |
|---|---|---|---|
| plain append | 170, 169, 164 | 272, 246, 235 | 411, 386, 328 |
| 256 KiB of zeros written ahead | 87, 87, 87 | 186, 221, 198 | 474, 539, 519 |

Writing ahead halves the median and slightly worsens the one sync in 128 that extends the file. It is
used for the log, except after batches of 64 KiB or more, where it would only double the bytes.

Later we asked what reused segments or direct I/O would add. Each way had three alternating runs of 1,200 appends of 12,000 bytes, in microseconds:

| | CPU time | Mean wait | p99 |
|---|---|---|---|
| plain append | 204 to 230 | 637 to 719 | 1,936 to 2,454 |
| **256 KiB of zeros written ahead** | 85 to 89 | 260 to 297 | 1,219 to 1,716 |
| 1 MiB of them | 79 to 92 | 255 to 299 | 1,843 to 2,179 |
| a file that was written whole beforehand, as a reused one is | 71 to 83 | 231 to 292 | 888 to 1,288 |
| `O_DIRECT`, with zeros ahead | 60 to 78 | 227 to 250 | 1,034 to 1,084 |
| `O_DIRECT`, into a written file | 68 to 72 | 280 to 316 | 1,331 to 2,346 |

The zeros already have most of the gain. A fifth of the log's CPU time would be under 2% of a node's, and the disk's 0.3 ms is little of the 1.3 to 2 ms that a busy shard waits. Neither was built.

## Frames

With 8 KiB frames, a cold JVM read 984 MiB of cached snapshots at 1,184 and 788 MB/s on one thread,
and wrote them at 614 MB/s with a sync every 512 KiB. Other frame sizes were not measured.

## Tables

`Arena` memory counts against `MaxDirectMemorySize` and is zeroed at once, which costs the simulator
dearly. Chunks come from `aligned_alloc` instead, and rows are zeroed as they are added. With 10
million rows of 112 bytes in 64 tables, the index takes 6.7 bytes a row, an insertion 335 ns with
its share of rehashing and page faults, and a random look-up with an update 161 ns.

## What the fuzzer found

The first header had no field for the kind of file. Within seconds the fuzzer copied the identity
file over a segment, which then read as a wrong master key and not as damage. A snapshot under a
segment's name could likewise have been replayed as batches. The header now names its file in full.

## A flush that fails

A failed `fdatasync` stopped the node, and we thought that enough. A reviewer pointed out that Linux keeps the pages, marked clean. The
restarted node would read the batch from the cache, flush it "successfully", and count it as one of two copies. We did not reproduce it.

Replaying only as far as the witness's counter would prevent that, but a witness that was wrongly kept on a disk could then cut off
acknowledged batches. So the writer truncates the file to its last flushed length before it reports the failure.
