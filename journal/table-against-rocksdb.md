# Our table against RocksDB

## Problem

Every request reads a subscriber's row, and most change it. A whole AIR may cost 10 µs of CPU, and a subscriber 200
bytes. RocksDB would save us the table, the snapshots and their bugs, and would not need every row in memory. Does it
fit those budgets?

## Method

`experiments/rocksdb/run`, on an 8-core AMD EPYC virtual machine: 40 million rows of 120 bytes, in four shards with a
thread each. The three options ran in turn, three times, and each cell has all three runs.

- **Ours** is `storage.Rows` with `KeyIndex`.
- **RocksDB** is 11.8.1 through its Java binding, with a database for each shard, a shared HyperClockCache, Bloom
  filters, hashed data blocks and no compression. It is loaded by ingesting sorted files, and its cache is filled
  before timing. Direct I/O keeps the page cache from serving as uncounted memory. With the *same memory*, its cache
  and memtables together get what our table takes. *All cached* gives it three times that, more than it uses.

Neither side writes a log or encrypts. Skewed traffic sends nine operations in ten to 0.1% of the rows. An update is a
read-modify-write. Each row read is checked against its key.

## Options

| | ours | RocksDB, same memory | RocksDB, all cached |
|---|---|---|---|
| load and write to disk, s | 10.4, 9.7, 12.2 | 5.7, 6.0, 5.5 | 5.0, 5.5, 5.4 |
| then fill the cache, s | none | 6.9, 6.7, 6.3 | 7.2, 8.4, 7.5 |
| peak resident memory, MiB | 4,942, 4,943, 4,943 | 4,861, 4,846, 4,839 | 5,651, 5,624, 5,632 |
| disk after loading, MiB | 4,577 | 4,892 | 4,892 |
| **CPU for each operation, µs** | | | |
| random read | 0.96, 0.92, 0.74 | 19.0, 16.8, 16.2 | 6.0, 6.7, 6.5 |
| skewed read | 0.83, 0.89, 0.58 | 9.9, 10.0, 8.1 | 6.2, 7.0, 6.6 |
| random update | 0.91, 0.93, 0.77 | 27.0, 30.5, 23.6 | 14.6, 15.7, 14.6 |
| skewed update | 0.71, 0.70, 0.56 | 10.0, 13.3, 11.2 | 9.2, 11.1, 9.1 |
| **p99, µs** | | | |
| random read | 1.9, 1.6, 1.3 | 278, 183, 170 | 12, 17, 10 |
| skewed read | 2.1, 1.9, 1.3 | 152, 146, 111 | 11, 22, 11 |
| random update | 1.8, 2.0, 1.4 | 313, 238, 169 | 56, 55, 53 |
| skewed update | 1.5, 1.5, 1.2 | 118, 147, 124 | 42, 66, 43 |
| **p99.9, µs** | | | |
| random read | 32, 13, 1.9 | 526, 254, 212 | 59, 72, 63 |
| skewed read | 29, 14, 1.8 | 334, 237, 156 | 63, 75, 62 |
| random update | 28, 26, 2.2 | 707, 362, 251 | 168, 139, 141 |
| skewed update | 27, 20, 1.8 | 219, 251, 190 | 197, 268, 179 |

What the table does not show:

- Times are for one operation in a closed loop, with a clock read, and have no queueing in them.
- Each phase lasts 3 to 8 s. Memtables are flushed, but compaction never reaches a steady state, which favours
  RocksDB. Our table is not timed during a snapshot, which favours ours.
- Rows arrive in key order, RocksDB's best case. Ours does not care.
- Our p99.9 moved fifteenfold between runs of the same code. The cause was not traced.

## Wrong guesses

- **That ours would load faster.** Ingesting sorted files takes about half as long. With its cache filled, RocksDB is
  ready in 12 to 14 s, against our 10 to 12.
- **That RocksDB would need far more memory to hold everything.** It needs 14% more: 148 bytes a row against 130, and
  both are within the budget.
- **That 1% of the rows is a small hot set.** The first skewed runs used it, and RocksDB's p99 with the same memory
  was no better than for random reads (196 µs against 194). The hot rows are scattered, so each takes a 4 KiB block,
  and a 3 s phase hardly visits each of 400,000 once. The hot set was cut to 0.1% to be fair to the cache.

## Choice

Our table. Even with everything cached, a RocksDB read takes two thirds of an AIR's whole CPU budget, and a random
update takes more than all of it: 6 to 11 times our cost for reads, and 13 to 19 times for updates. With the same
memory, a miss also blocks the shard's one thread on the disk.

The price is that every subscriber must fit in memory. RocksDB would win if they did not, and 40 million take 5 GB.
