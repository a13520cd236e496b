# Our log against Apache Ratis

## Problem

A ULR or SRR must be answered within the 60 ms round trip plus 10 ms from every site, and registration must resume
within 1 s of a site's death. A Raft library would save us our most dangerous code. What would it cost?

## Method

`experiments/ratis/run` against `hss bench --air 0`, on an 8-core AMD EPYC virtual machine that also ran the load.
Both have three sites 30 ms apart each way, flushes on, a million subscribers, and two SRRs for every five ULRs. Load
is open-loop from every site, and a wait counts from when the request was due. The two ran in turn, three times, with
35 s of warm-up and 6 s measured, and each cell has all three runs. Ours is the build of about commit 979fa08.

Ratis 3.2.1 has one group, G1, wider windows, no metadata entries, and an election timeout of 400 to 600 ms, where
ours is 400 ms. Its clients send the requests of each 5 ms as one entry or one read. No read was stale; with local
reads planted, the check found 50.

**The two are not like for like.** The Ratis service is a hash map with no snapshots, TLS, encryption or Diameter.
Our nodes have TLS and encryption, take each request separately, return a whole subscription, and commit and deliver
cancels. Our waits include an agent, and our agents and load took half of the CPU used. So the waits and the takeover
compare the designs, while CPU and rate compare a whole HSS with a bare log.

## Options

At 5,000 ULR/s:

| | ours, any site | Ratis, leader's site | Ratis, other sites |
|---|---|---|---|
| ULR p50, ms | 65, 67, 65 | 66, 66, 67 | **127, 127, 127** |
| ULR p99, ms | 68, 71, 67 | 70, 73, 73 | 131, 133, 134 |
| SRR p50, ms | 64, 65, 64 | 66, 66, 66 | **126, 125, 126** |
| SRR p99, ms | 67, 70, 67 | 71, 71, 72 | 130, 132, 133 |

| | ours | Ratis |
|---|---|---|
| takeover after a kill at 5,000 ULR/s, s | 0.51, 0.58, 0.53 | **2.36, 1.94, 2.13** |
| server CPU for each request at 5,000 ULR/s, µs | 217, 286, 201 | 305, 328, 347 |
| the same at 40,000 ULR/s | 54, 52, 52 | 45, 46, 51 |
| ULR p99 at 40,000 ULR/s, ms | 106, 96, 96 | leader's site 128, 135, 170; others 188, 194, 228 |
| highest ULR rate held | 40,000 in all three runs; 55,000 in the one that tried it, with p99 136 ms. 60,000, with a 15 s warm-up, was overloaded | 300,000 in all three; 600,000 in both that tried it |

CPU is that of the three servers over ULRs and SRRs together; multiply by 1.4 to charge it all to the writes. Most of
it is a fixed cost of wake-ups and flushes on both sides: Ratis took 8 to 9 µs at 300,000 ULR/s, and 4 to 5 µs at
600,000. Its ceiling was not found. Those runs had leases on.

Our takeover ends when ULRs that fall due are served on time again. Ratis's ends when both surviving sites have had a
write acknowledged, which is up to two round trips stricter. Two short, light runs on another machine took 1.05 and
1.75 s; in the slower, the first pre-vote was refused. The rest of the gap was not traced.

Other ways to run Ratis:

| | Result |
|---|---|
| Leader leases | An SRR takes 3 to 4 ms at the leader's site and 64 ms elsewhere, which beats or equals ours. But what a query returns then depends on clocks, which our promises forbid. ULRs gain nothing. |
| One entry for each ULR | 2,500 ULR/s held in the one run at that rate. 5,000 held in one run of three, at 474 µs a request, and collapsed in two. 10,000 never held. Our client's repeats after a timeout may have deepened the collapses. |
| Three groups, one led at each site | One run: the same medians within 5 ms, twice the CPU, and a 4.0 s takeover. One group was not the limit. |

## Wrong guesses

- **That Ratis would lose on throughput.** It does with an entry for each request. With batches it carries far more
  bare writes than our whole system carries ULRs on this machine, so speed is no argument against it.
- **That its client would follow a new leader promptly.** With Ratis's own retries the takeover took over 3 s, as the
  client waited for the old channel to close. The experiment finds the leader with a probe of its own.
- **That 20 s warms a JVM up.** On the busier development machine, the compiler was still the busiest thread in
  the Ratis servers after 19 s.

## Choice

Our log. Two sites in three pay two round trips for a ULR under Ratis, 127 ms against a budget of 70, and no setting
changes that: only the leader may answer a write. Our follower knows that an entry is committed once it has flushed it
([the ownership log](ownership-log.md)). Ratis also missed the 1 s takeover in every run.

The price is a consensus protocol of our own to test, and no gain in CPU.
