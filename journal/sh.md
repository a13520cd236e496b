# Sh and restoration

## Where repository data lies

It belongs to a public identity, so it must follow the number through a SIM swap, and must not reach the number's next holder.

| Option | Verdict |
|---|---|
| In the number's partition | A swap is free. But the identity, the profile and a deletion lie in the subscriber's partition, so each request would span two logs, and a recycled number would need a rule of its own. |
| A call and a backup frame of its own, beside the subscriber's | A restore and a swap would each write twice, and could stop between the two. |
| **With the subscriber, and inside its put** | Chosen. Like keys, it is kept when a put lacks it. Backups, the continuous backup and the restore needed no new step. A swap reads it once the old SIM is marked, from when on Sh is refused there, and its second step carries it on a version. |

None of these was measured; they differ in what can tear.

The bytes are chains of 64-byte blocks in the same `Rows` as all other tables, so snapshots, copy-on-write and catching up came for nothing. Size classes would waste less than the 6% of links, but would strand memory as documents grow.
Measured on 400,000 strings, without their index: 332 bytes take 400, 500 take 592, and 828 take 912. Nothing is kept by row, so a subscriber without data costs nothing.

The agent compresses, so the log is short and no replica depends on its zlib. The load's document shrinks from 1,900 to 304 bytes, but it repeats itself more than real ones will. We left out a preset dictionary: it would be frozen with the format, and we have no real documents to train it on.

## An operator's write

The API first used the put of a restore, which replaces all documents. An operator who set only the STN-SR deleted them all, and one who edited a document undid what a server had written since.

| Option | Verdict |
|---|---|
| Have each PUR raise the subscriber's version | It protects only those who send If-Match, and fails their writes of other fields. |
| Give the sequence number that was read | A write without a number could not be told from one that has read number 0. |
| **The PUR's own rule, for each document that is named** | Chosen. 0 is never a next number, so a write without one can only create. A document that is stored as given passes, so a write can be sent again. |

The rule is applied with the entry, since a PUR can come between an agent's read and its write. Restores and swaps still replace all.
A document that a server has deleted since the read is created again if the write names it: an export must be able to create documents with their numbers.

## Keeping a peer's XML

Serialising what a parser has read changes it. The ServiceData element is therefore cut out as text, and it and the rest are parsed apart. A comment that fools the cut gives a refusal, and never a wrong document.
An element that is misspelt or has a prefix must not read as "no ServiceData", since that is a deletion.

## PNRs

They are notices, built from the state as they are sent, so one row serves any number of changes. A PNR can outlive its subscriber, so its topic holds the number and a place in a list that only grows, as an RTR's does.

We do not drop a subscription when a PNA says 5107. A late PNA could end one that was renewed and acknowledged since.

Replicas read no clock. A PUR or SNR brings the agent's time, which expires that subscriber's subscriptions. A SAR brings none, so subscriptions to the state are granted without an end.

## Asking the MME

TS 29.272 has the HSS remember from the ULR whether an MME knows T-ADS. An MME's record had one spare bit. It went to P-CSCF restoration, which must know before it changes anything.
For T-ADS we ask every MME, and take a missing answer for "not supported" only if the IDA itself announces the feature. Homogeneous-Support-of-IMS-Voice is not kept, so every incoming call costs an IDR. Keeping it would put two bits on the way of each ULR.

A request leaves its gate before it waits for the MME, or one silent MME would hold the places of all.

## Writes that an agent repeats

An agent that gives up on a replica asks another. Two faults came from that.

- The repeat of a SAR that had taken effect got 5005. A PUR would have got 5105 every time. The agent withdrew a repeat's refusals, but did not count these as such.
- A MAR took effect, another S-CSCF's MAR was acknowledged, and the repeat took the user back. One seed showed it, and 1,500 seeds of a slightly different tree did not. Marking the repeat would not do, since the first attempt may be the later to arrive.
  The repeat now waits until the request is a straggler, 0.5 s, so the later of the two yields. That costs a success no time, since its answer was already held until the first attempt had expired.

## Speed

The mix is that of the ten minutes after a site's loss. Of 135,000 requests a second, 27% are UARs, 25% SARs with 500 bytes of restoration data, 25% UDRs, 9% MARs, 7% SNRs, 5% LIRs and 3% PURs.

| Run, beside three times the peak, with a site dead and 4 cores a site | Stolen | Attaches on time | IMS requests refused |
|---|---|---|---|
| Cx alone, before the changes below | 13% | 75% | 389,000 in 30 s, nearly all reads and MARs |
| The mix, after the first two | 9% | 0.5% | 110,000 in 25 s; 119,000 a second were served |

Both runs passed every check, and no AIR or ULR failed. Both are spoiled for waits, so the goal is neither met nor refuted. The third change has not been run at that size.

The smaller runs have 20,000 requests a second, ten filter criteria, and one core at each of two sites.

| Change | Before | After |
|---|---|---|
| Identities compared in place, no criteria for a refresh, no write for a renewed subscription: CPU seconds in 30 s, alternately | 44.2, 48.0 | 42.1, 43.4 |
| A gate for UAR, LIR and UDR: LIRs refused in 15 s of overload, with both sites on one core | 1,431, while 10% of AIRs were | 3, while 29% of AIRs were |
| The log keeps its large pages, and profiles are not copied from string to string: garbage of one node | 100 MB/s | 70 MB/s |

We expected the XML or the strings to be the cost. The profile is flat: PURs take 5% to parse, and no other IMS method has 2% to itself.
The worst fault was no cost at all. Reads of the IMS shared the SRRs' sixteenth of the window, so any backlog refused calls first. Putting them into the updates' gate was tried: 699 LIRs were refused, and 578 SARs with them.

The log's pages were sized for ULRs. A page of IMS entries outgrew the limit for spares, so each became garbage after living through a collection.

### A quiet host, and a second round

The full size ran again with no time stolen. It served everything but 6 MARs, and 46% of attaches were on time. The shards' threads were full, and one node ran under the profiler.
The storm alone is over 99.9% on time. A PUR took 155 us, and the 3% of requests that are PURs took 10% of those threads.

The generator's mix matched the model within 3% for UAR, MAR, SAR, LIR and Sh as a whole. It was kinder than the model in four ways.

| The generator | Now |
|---|---|
| The lab's service had no filter criteria, so an SAA had 1 KB in place of 5. | The benchmark gives it ten. |
| One thread played 3 CSCFs and 3 servers, where each of several played 12 and 12. | Their number follows the rate. |
| A registration's second SAR repeated the restoration data. | It changes it. |
| Only 100,000 phones use the IMS, each every 3 s. Their rows stay nearer the cache, and a site lacks the tens of GB that all would bring. | Unchanged |

The shares below are of one node's samples, at a quarter of the rates on one core a site. Each side is one run on a busy host, and the later has the first two of those corrections.

| Change | Before | After |
|---|---|---|
| Woodstox in place of the JDK's parser, and fewer copies: reading PURs | 8.4% | 4.4% |
| The parser alone, on a document of 1.9 KB | 44 us, 16.6 KB | 16 us, 2.6 KB |
| Documents expanded into the message: Sh answers and PNRs | 3.0% | 2.3% |
| Rows fetched ahead: answering queries, and applying IMS entries | 1.7%, 6.9% | 1.1%, 7.1%, and 0.6% more in the fetch |
| Those, a cache of encoded services, and strings encoded in place: garbage of the node, S6a included | 194 MB/s | 116 MB/s |
| Attaches on time | 50% | 55% |

Fetching ahead showed no gain there. We kept it, since the few phones understate the misses.
Woodstox accepts U+FFFE, U+FFFF and lone surrogates, which a comparison with the JDK on 100,000 damaged documents showed. We check for those ourselves.
DEFLATE's fastest level took 16 us in place of 19 for 5% more bytes, and was left out.

Two later changes were timed only together with those.

- A thread keeps its deflater. That gained nothing in a loop, but at full size compressing took twice the share that it did on one core. We suspect the allocator.
- MARs and SARs are abridged. Identities travel as two keys. The proposer leaves out an S-CSCF, and a refresh's restoration data, that its row already has, and names the row's last entry.
  If another has come between, the entry changes nothing and is sent again in full. By arithmetic, the IMS's log falls from 34 to 15 MB a second.
  A refresh could have been a read, but then it would not make a straggling MAR yield.

| Full size, one run each, with at most 0.1% stolen | Attaches on time | AIR p50/p99, ms | SAR p50/p99, ms | Reading PURs | Applying IMS entries |
|---|---|---|---|---|---|
| Before, for 45 s, with one node under the profiler | 46.3% | 9.6/109 | 93/169 | 9.9% | 7.6% |
| After, with the harder generator, for 16 s under the profiler | 84.8% | | | 4.4% | 6.1% |
| The same without the profiler | 98.88% | 3.5/15 | 75/92 | | |

We had expected less. So near capacity the profiler itself makes attaches late, and only the first two rows compare.
The rest of the profile is flat. Not tried: larger blocks for restoration data, whose chain costs a miss for each 60 bytes, and a faster compressor.

Commit 44340756 then had only 75% on time for 30 s, with no profiler, 0.2% stolen and no failed request. It ran on another host, on a lab that had just carried ten minutes at eight times the peak, so most phones had an MME to cancel. We have not told those causes from the code.
