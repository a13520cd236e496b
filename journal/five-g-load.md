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
| Two campaigns of 6 minutes, on a host so starved that in one the load waited for a core 15 times as long as it ran | 11 and 5 wrong reads, all of AMFs that date nothing |

### Whose fault those reads were

We guessed that the generator's HTTP thread had held the registrations up, which the checker does not see, and had such an AMF drop what it had held for 0.2 s. A campaign then passed, which proved nothing.

To settle it, a capture on loopback gave the time at which each registration reached the agent's socket. A second checker, of 15 lines, judged every read twice: by the time at which the load had made each
registration, with 1 s allowed, and by the wire, with the promise's 0.8 s. Each campaign had 2 to 3 minutes of kills, pauses and splits, on two or four crowded cores.

| The load | Undated registrations, and those on the wire | Held by the load: median, most | Its violations | Wrong reads by the making, and by the wire |
|---|---|---|---|---|
| As it was | 3,188 and 3,184 | 7.5 s, 56 s | 162 | 278 and 0, of 22,426 |
| With the drop | 2,933 and 1 | | 0 | 0 and 0, of 20,672 |
| Tells the checker when each left | 3,199 and 3,192 | 3.3 s, 39 s | 0 | 242 and 0, of 23,206 |
| The same, at a quarter of the rate | 2,884 and 2,883 | 4 ms, 2.4 s | 0 | 2 and 0, of 20,202 |

So the load was wrong, and the drop was no fix: on a starved host it left nothing to check. The checker now allows such a registration the time that the socket took to accept it, and any time until then.
Recording it only as it leaves would be simpler, but an SRR's answer could then show its effect first. The two first campaigns left no capture, so for them this is an inference.

## A registration's wait

`hss load --adversary five_g` made 100 journeys a second for 12 s, twice, from a cold generator. It shared four cores with the three sites, which were 60 ms apart.

| | Median, ms | 99th percentile, ms |
|---|---|---|
| A vector | 2.0, 2.1 | 237, 143 |
| The registration | 65.3, 65.5 | 309, 311 |
| An attach, with Open5GS's six requests | 197, 199 | 688, 639 |

So the registration takes one round trip, and the attach three, since each of its two reads takes one. No attach failed. But 34 and 36 of about 1,250 registrations got no answer, all of phones that raced.

### Registrations with no answer

The histories of runs with no fault, at 60 journeys a second, say which they were.

| Run | Registrations | Unanswered returns | Others, which a later move had overtaken | The rest |
|---|---|---|---|---|
| Before, on crowded cores | 1,301; 1,282 | 21; 34 | 4; 2 | 4; 1 |
| With [the return held at the node](amf-registration.md#never-busy), on crowded cores | 1,264; 1,382 | 5; 0 | 43; 12 | 13; 1 |
| Before, on four free cores | 1,004 | 22 | 4 | 0 |
| After, on four free cores | 920; 998 | 0; 0 | 2; 0 | 2; 0 |

The crowding differed: the registrations' 99th percentile was 0.5 and 0.6 s before, 3.1 and 1.5 s after, and 0.2 to 0.3 s on the free cores. We take the rest for dated requests that were over 0.1 s late and so yielded, but did not trace them singly.
