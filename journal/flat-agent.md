# Precedents and slots in the agent

## Problem

From a Diameter message's bytes to a call's, and back, the agent took 2.1 to 2.3 µs a request of the mix. Its share of 4 µs is 0.8. No method had more than 6% of that.
Every request was parsed, screened, routed, validated and authorised, and then lay in a `Transaction`, an `Envelope`, its Session-Id's array and a `Request`: six or seven cache lines in four objects.

## The options

| Option | Verdict |
|---|---|
| A second, fast parser for the three commands, as in the prototype | Not built. It would hold rights, screening, roaming and each AVP's faults twice, and relays and partners would have been its exceptions. |
| **Keep the general code's verdict, by the request's bytes** | Built. The rules stay where they were, and run once for each gist. Screening, which builds lists and strings, then costs nothing. |
| A keyed hash in place of the comparison | Not built. It would spare a cold array behind relays, but a verdict on rights should not rest on a probability. |
| One slimmer object for `Transaction` and `Call` | Not built. By our count it has five lines where a slot has three or four, and its references dirty the collector's cards. |
| **Slots, unfolded into those objects when anything unusual happens** | Built. Failover, deadlines and refusals are still written once, in `Dispatcher` and `Transactions`. |
| Slots in a ring by call number | Not built. One call that waits for its deadline would stretch the ring to 50 MB. A ring of slot numbers over a stack of free slots keeps the AIRs' slots in the cache. |
| Answers written into the connection's own buffer | Not built. The copy comes from the first-level cache, and what `send` shows in a profile is the first touch of its target, which would stay. |

The one thing beside the gist on which a verdict depends is whether the IMSI is abroad. Its first six digits would have made ten gists of one, so each precedent asks again, and a gist has up to two.

## Each step

[One thread alone](../experiments/agent-alone), with 63% AIRs, 26% ULRs and 11% SRRs by number. The builds ran side by side on four cores of a busy machine. The figures are ns a request in the best of 30 rounds, then the median, then bytes of garbage.

| Step | 50 MMEs, direct | 1,000 behind four relays, with Proxy-Info and DOIC |
|---|---|---|
| Before | 877, 963, 213 | 1,687, 2,095, 786 |
| Precedents and slots | 628, 728, 33 | 1,062, 1,435, 64 |
| A cancel's records reused; a relay's rights kept; digits eight at a time | 586, 713, 0 | 951, 1,405, 2 |
| The connection's last precedent is tried first, in place | 551, 647, 0 | 1,016, 1,188, 3 |

The last step may cost relays a little, since their next request is seldom from the same host.

## What we got wrong

- We expected 150 ns to read and start a request, and it takes 250. What is left has no peak: it is bounds checks, short copies and calls.
- `-XX:InlineSmallCode=700 -XX:FreqInlineSize=120` looked like a quarter of the time in one pair of runs. Side by side it is 4 to 7%, and it stays.
- A first benchmark answered each CLR in a wrong name, and so timed the path of stray answers.
- An index of the open ULRs, as retransmissions need it, would have unfolded every one. It now holds call numbers, and unfolds only the ULR that is repeated.

## How we know that nothing else changed

`PrecedentsTest` gives two agents the same 120,000 random steps: requests with flipped bits, refusals, reloads and deadlines. One's requests are padded, so that none has a gist. Calls, answers and log lines must be equal to the byte.
Two planted bugs, a precedent that outlives a reload and one that ignores the IMSI, are for that test. Simulator seeds 1 to 200 had the same length and the same counts with the old code and the new.
