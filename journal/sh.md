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

Not tried: ids in place of the identities and the S-CSCF's names in the log, which are 250 bytes of a SAR; a cache of services in the agent; and fetching the rows of IMS entries ahead, as for ULRs.
