# Checking 5G under load

## Problem

The simulator holds the rules of 5G, but begins behind HTTP/2, where a request gets its age. Nothing held real processes to those promises.

## The checker

| Option | Verdict |
|---|---|
| One register whose values are MMEs and AMFs | Without N26 a phone rightly has both, and a move may be of either kind. |
| `HolderCheck`, as for S-CSCFs | It does not know what a node believes, which the rule on needless notices needs. |
| **`RegistrationCheck` once for each core. A move with N26 is a second call, which writes "nobody" in the other.** | Chosen. The rules exist once, and the plain load records no more than it did. |

"No AMF" is numbered as an AMF is, so the rule on stragglers holds between the cores in both directions. The AMFs' rows are made at the first call of 5G.

## The clients

They use Netty's streams, on one thread. The product's own client sends no `3gpp-Sbi` headers, and a checker should not share its faults.

The first AMFs all dated their requests, and 90 s of `hss lab chaos` passed. Its pauses are mostly under a second. With three AMFs that date nothing, and pauses of 2 to 4.5 s, [late registrations took phones back](bugs/late-amf-registration-looks-new.md).

## What it catches

`FiveGCheckTest` has a doctored record for each rule. One lab also ran for 30 s with five bugs at once, and `hss check` gave the same counts from its history:

| Planted | Violations |
|---|---|
| A wrong KAUSF for one subscriber in 50 | 10 wrong answers |
| An AMF's registration does not cancel the MME | 169 MMEs never cancelled |
| A ULR leaves the AMF registered | 257 stale reads |
| For one subscriber in 7, the notice goes to the new AMF | 68 needless notices. With the last, 117 AMFs never told. |
| 503 in place of silence | 51 errors |

## Under faults

| Run, after the fix | Result |
|---|---|
| 45 s of those pauses, at 150 journeys a second | No violation in 16,866 reads |
| Two campaigns of 6 minutes, on a host so starved that in one the load waited for a core 15 times as long as it ran | 11 and 5 wrong reads, all of AMFs that date nothing. The likely cause is the generator's own HTTP thread, whose delays the checker does not see. That is not proved. |
| 4 minutes with 20 kills, pauses and splits, once such an AMF dropped what it had held for 0.2 s. The load waited 8 times as long as it ran. | No violation in 61,466 reads and 33,583 checks of notices |

## A registration's wait

`hss load --adversary five_g` made 100 journeys a second for 12 s, twice, from a cold generator. It shared four cores with the three sites, which were 60 ms apart.

| | Median, ms | 99th percentile, ms |
|---|---|---|
| A vector | 2.0, 2.1 | 237, 143 |
| The registration | 65.3, 65.5 | 309, 311 |
| An attach, with Open5GS's six requests | 197, 199 | 688, 639 |

So the registration takes one round trip, and the attach three, since each of its two reads takes one. No attach failed. But 34 and 36 of about 1,250 registrations got no answer, all of phones that raced.
