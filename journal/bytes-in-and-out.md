# What the sockets, the trunks and the disk cost

## Problem

With 40 million subscribers and 4 cores a site, an attach in the comeback cost 15.2 µs, and needed about 10.5. These layers had 4.3 of it, so the aim was to save a third of that.

| Part | ns an attach, both sites together |
|---|---|
| Diameter's `send`; of that the kernel's clearing of fresh pages | 1,514; 550 |
| Diameter's `recv` | 780 |
| Trunks | 802 |
| The spool's thread | 466 |
| The threads of logs and snapshots | 370 |
| The turn and local links | 420 |

**The aim is missed. They now cost about a tenth less.** That is from two comebacks with the old code at one site and the new at the other, the sides swapped, against the samples of all other parts.

## Method

The host was an AMD EPYC (Zen 4) that backs its guest with small pages. Its other cores were busy, and shared the disk. Each live site had one core, one shard, 10 million subscribers and 50 MMEs.

Two sites' traffic differs by up to 15% for a part. So most variants took turns within one process, every 0.13 to 0.5 s, each under a frame of its own, and the profile was split by that frame.
A part's cost is its samples for 1,000 of the parts that no variant touched, and resolves about 5% of itself. `experiments/spool/Flushes.java` timed the disk's side for four shards that log 19 MB a second each, as medians of 5 or 7.

## What was kept

| Change | Gain by itself |
|---|---|
| **A trunk's piece takes one `send`.** Netty's TLS handler stops at the channel's water mark, which is one record here. So every 16 KiB took a call, and woke the receiver. | Trunks: 89 and 86 fell to 73 and 73 |
| **`recv` and `send` straight on the heap**, by critical downcalls | `recv`: 84 and 78 fell to 72 and 65. `send`: 2%, which is noise. |
| **Drains of 1.5 MiB in place of 0.5** | The logs' threads: 6.9% of a core fell to 5.2 |
| **Direct writes from one huge page**, which the next file reuses | The disk's threads: 25.4% of a core fell to 22.8, and a record's median wait from 4.3 ms to 4.1 |
| **Files are freed by 2 MiB, at its multiples.** The kernel filled the rest of each large folio that was cut with zeros. | That thread's samples fell from 278 to 150, in two runs of the mix |
| **A local link walks its batch by the lengths alone** | The turn and local links: 56 fell to 52 |

[The downcalls had lost before](flat-sockets.md#what-lost-or-was-not-built), for their garbage. They did again at first: two segments and a scope for each call were a sixth of a busy node's.
Every read now begins at one place in the array, so its segment is kept. The JDK still makes a slice for `errno`. The collector waits for such a call, which moves 256 KiB at most and never blocks.

Two prices were not timed. A larger drain leaves the spool less slack before a stalled shard's batches go past it: by arithmetic 95 ms in place of 130, at 27 MB a second.
Steps of 2 MiB lie between the 1 MiB that [showed no extra wait](late-attaches.md#what-was-kept) and the 4 MiB that showed up to 1 ms. The huge pages keep 4 MiB for a node, and after a surge up to 4 MiB for each shard.

## What lost

| Trial | Result | Why |
|---|---|---|
| Writing answers in shared blocks of 64 KB as they fill, while they are in the cache | `send` +11% | A call costs 8 µs before its bytes. And clearing pages took 29% longer than when a turn's writes follow each other. |
| The same with 32 KB | 25% dearer for each byte than with 64 | |
| Reads of 128 or 256 KiB | 0 | What `recv` lost, `send` gained. |
| Writing just before each read, so that the answers carry the ACK | 0 in the mix | On loopback an ACK's cost is freeing the sender's packets, which only moves to the write. |
| Pieces of a trunk that fit one packet | 0 | |
| Batches every 8 or 16 ms in the comeback | 0 to 2% of a node | It is within the noise, and costs waits. |
| 6 ms between writes to other sites | Trunks −5% | |
| The spool's flushes 3 ms apart on full threads | With four shards in the rig, 17% of a core fell to 12, for 1 to 1.5 ms on each flush. Real nodes of two shards showed no gain. | A ULR waits for two flushes. |
| The spool's thread held to one core | 15.6% of a core fell to 14.3, and a record's p99 from 11 ms to 9, in the rig | Not built: one shard would bear all of it, even beside idle cores. |

The first block trial showed a gain of 8%, probably because its early write also moved the socket's next slot. So the rest waited a whole turn and most blocks were full.

We had blamed the late attaches after a start on checkpoints in a hurry. They wrote 3 to 15 MB a second in that spell, while the compilers had 21% of the core for 25 s. A start straight after an import was not examined.

## What stands in the way

- **The kernel clears every page that TCP sends**, since `init_on_alloc` is on, and that is a quarter to a third of a `send`. `splice` would avoid it, but nothing tells when a peer on the same host has read a page, so reusing one could change an answer.
- Half of a `recv` is the kernel's copy from another core's cache. In all, a byte of an answer costs about 0.5 ns, and one of a request 0.3.
- A flush sleeps six times. Each wake-up takes a shard's core, and those interruptions were 1.5 to 1.7% of a node, beside the spool's own 3%.
  Two of the six write an inode for its `mtime`, which this host's ext4 does at each `fdatasync`, having no journal.
- Netty's pipeline and the trunks' copies are about 1% of a node by the profile. That would not repay TLS handling of our own.
- The JDK's AES-GCM builds its tables anew for each frame of 8 KiB. That is up to a quarter of a busy node's garbage, and the cipher takes 0.7% of its time.
