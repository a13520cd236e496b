# Sending peers away from a lone site

## Problem

A site that is cut off authenticates, and refuses every ULR. Open5GS's MME, connected to all three sites, kept sending attaches there
and did not try elsewhere: 12 of 33 hung. The site looks healthy to it, since the connection and the watchdog are.

## Options

| Option | Verdict |
|---|---|
| A DOIC report of 100% | Only for peers that announce DOIC. Every agent has the one Origin-Host, so a host or realm report would throttle the healthy sites too. Not built. |
| Refuse AIRs as well | The MME would not try elsewhere after that either. |
| A DPR with cause BUSY | In freeDiameter's source, it multiplies the wait before a new connection by 10. |
| Answer the next CER with 3004 | There it starts a wait of 300 s, and most other errors end the attempts for good. |
| **A DPR with cause REBOOTING, then close each new connection at its CER** | Chosen. Every stack fails over from a closed connection, and returns at its usual Tc. |

It is off by default. A site cannot know whether a peer has another way, and one that has none must still get vectors.

A thread counts as cut off when no partition at all has had an owner within its reach for a second. With "most partitions", a dead site and one dead node
elsewhere could make every site send its peers away. The second lets a takeover pass, even from a site that owned everything.

## Measured

freeDiameter relayed 50 attaches a second (AIR, then ULR, no retry) to all three sites of a lab, and site a was cut off for 10 s. The runs alternated.

| `disconnectWhenCutOff` | Attaches that failed in the split | The last of them began after |
|---|---|---|
| false | 115 of 465, 105 of 467, 114 of 472 | 9.9 to 10.0 s |
| true | 14 of 468, 7 of 468, 12 of 478 | 1.0 to 1.1 s |

Each time it came back to site a after the heal. Open5GS's MME itself was not run again.

## What it costs

If all three sites are alone, or two are dead, such a peer is sent away from everywhere. It could not have completed an attach, but it also loses
vectors for phones that are attached already.
