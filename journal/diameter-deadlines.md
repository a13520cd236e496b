# Keeping a deadline on a Diameter socket

[Cancels by evidence](cancels-by-evidence.md) has since replaced the half-second deadlines of this entry.

## Problem

The [order of ULA and CLR](cancel-order.md) needs two things of a socket. A CLR or ULA must arrive by its deadline or never,
even from the kernel's send queue. And a ULR must not look younger than it is after the agent was paused.

## Is it delivered?

| Option | Verdict |
|---|---|
| Reset if the CLA has not come | Resets an MME that has the CLR and is merely slow. A ULA has no answer at all. |
| Netty's `tcpInfo` | It counts unacknowledged packets, but not bytes that wait unsent behind a closed window. |
| `TCP_USER_TIMEOUT` alone | It works while we are paused, but a peer that reads slowly keeps restarting it. |
| **`SIOCOUTQ` when a deadline is near, and `TCP_USER_TIMEOUT` behind it** | Chosen. One call clears every deadline up to the acknowledged byte, so it is made a few times a second. |

Sockets linger for no time, so a killed agent leaves nothing queued either. Two gaps remain: a pause between the last look at
the clock and the write itself, and a pause while the peer is draining a backlog slowly.

## When did it arrive?

Kernel timestamps would be exact, but Netty does not read them for TCP, and they miss time spent in the sender's queue while our
window was closed. A lower bound is enough: a socket that the last poll left empty holds nothing older than that poll. After
a backlog the bound stays put until the backlog has gone, and 50 ms more if there was a stall.

On a lab, a ULR sent to a stopped agent and read over a second later got 3004, and the MME that had registered meanwhile kept
the subscriber.

## Cost

With no sockets, the agent's core took 0.85 to 1.05 µs of CPU a transaction (five rounds of a million after one to warm up; 200
MMEs, seven AIRs to three ULRs, ZGC, a busy shared machine). In a lab at 110,000 transactions a second over nine agent threads,
the same busy machine showed about 30 µs, nearly half of it in the kernel. At that rate a connection has at most one message a
turn, so each pays for its own read and write; see [pacing](threading-and-pacing.md).

## Requests that are held up before they reach us

On [real machines](real-machines.md#a-third-run), ULRs took effect 17 to 22 s late and took subscribers back. We had written
that off as a limit of Diameter, which an MME must prevent by resetting a silent connection. But these connections were not silent:
our cancels still arrived, and TCP acknowledged them. Only the MME's data waited.

A proxy that held one direction of half the connections to a site for 20 s gave the same three kinds of violation, in three runs of
three (`hss load`, 20,000 subscribers, 12 MMEs, 1,500 ULR/s). So the agent had the evidence all along: its cancels went unanswered.

| Option | Verdict |
|---|---|
| Make `hss load` reset such a connection | It would hide the fault. Real MMEs keep a connection on which they hear something. |
| Reset when a CLA is late | An MME that is always slow with CLAs would never settle a cancel. |
| Date the bytes from the last message heard | They would be stale, and get 3004 even when nothing has changed. Some MMEs then bar the phone for hours. |
| A DWR every second on every connection | It would also cover a connection that we do not use, but RFC 3539 wants 6 s at least. |
| **A DWR when an answer is slow; if that is slow too, treat updates as retransmitted** | Chosen. No new rule at the nodes, and no change of format. |

The first DWA after a stall proves nothing, since it is part of the backlog. Only a prompt one ends the doubt.

With that, the same three runs kept every promise. In the first, 3,616 ULRs failed instead of 3,094.
Lesson: before calling something a limit, ask what the system could have known.

A reviewer then ran the real sockets over a delayed path, and found three wrong assumptions of ours:

- **"Our own pause says nothing about the peer."** It closes our window, and the peer's backlog then takes several round trips to
  follow, where we had allowed 50 ms. After a pause of 5 s at 1,000 ULR/s and a 20 ms round trip, 3,570 of about 4,200 old ULRs looked new. Loopback
  cannot show this. Our own slow read now starts the doubt too, and none does.
- **"The watchdog ends a long hold."** It takes 90 s, and a retransmission is distrusted for 70. A hold of 78 s took a subscriber back in the
  simulator. A DWR that has waited 30 s now ends the connection.
- **"`TCP_USER_TIMEOUT` runs from the write."** It runs from the first retransmission or window probe. With the agent frozen, a CLR
  with 500 ms to live came after up to 800 ms. Taking the least RTO off the timeout brought that to 651. The first retransmission
  cannot be prevented, nor can a frozen machine's, so the rest is a stated assumption. A longer wait before the next ULA would
  cover the first case alone, and delay every phone that returns quickly.

### Probing all the time

We had left one case as a limit: a connection on which we have nothing to ask. The audit then met it on real machines. One of its 48 held
connections got no cancel in 28 s, and six subscribers were taken back. So the option that we rejected above is now the default: a DWR
every second. RFC 3539's 6 s bounds the timer for failover, which is unchanged.

The cost is that a script which reads only while it awaits an answer looks exactly like a stalled path. So a late DWA counts only against
a peer that has once been prompt. Probing only connections that have carried a ULR would spare more scripts, but would miss the idle one that an MME
fails over to, which is where the fault was first seen.

## A frozen agent

Can the assumption go, that no agent is frozen just when its path to an MME stalls? `experiments/kernel-deadline/late.py` writes one
message, stalls the path for 20 to 1,000 ms, and leaves the rest to the kernel. A route's `rto_min` of 300 ms on loopback stands in for
a round trip of 100 ms. These are the latest arrivals after the write, in ms, over three runs of 50 stalls each:

| `TCP_USER_TIMEOUT` | Loss, RTO 200 ms | Loss, RTO 300 ms | Closed window, RTO 200 ms | Closed window, RTO 300 ms |
|---|---|---|---|---|
| 275 ms, as for a CLR with 500 ms left | 416 to 420 | 640 to 647 | 520 to 541 | 642 to 662 |
| 100 ms | 408 to 412 | 645 to 652 | 341 to 360 | 460 to 480 |
| 1 ms | 408 to 411 | 637 to 652 | 260 to 261 | 361 to 381 |

Under loss the timeout makes no difference. The last copy leaves two RTOs after the write, which fits a tail loss probe and then one
retransmission. So the "0.15 s late" that we had stated was the best case: a CLR may be written with only 150 ms left.

| Option | Verdict |
|---|---|
| An earlier deadline for the kernel | It mends the closed window alone. It would also reset a running agent's connection whose peer stops reading for 0.3 s, where 0.475 s is allowed now. |
| A lower RTO | Two RTOs fit into 150 ms only below 75 ms, which is less than the round trip that we allow, and barely above a delayed ACK. |
| Hold the next ULA 0.5 s longer | It covers a steady RTO of 300 ms, but not one that loss has raised, a peer that drains a backlog slowly, or a frozen machine, whose kernel retransmits when it wakes. The assumption would stay. The wait of every phone that returns quickly, or meets an IDR, would double, to 1 s of the 1.5 s that a ULR has. |
| **Keep the assumption, with the right figure** | Chosen. It takes a freeze, a stall and a phone that returns through another agent, all within a second. |

## A cancel behind a backlog

When a site stops answering, its MMEs wait 3 s and then move all their requests at once. They read the answers more slowly than we write them. On [real machines](real-machines.md#release-050-under-the-storm)
up to 1.8 MB queued on one connection, a CLR behind it missed its deadline, and the reset sent the same burst to the last site. A destroyed site cost 15 resets and 16,180 AIRs at the healthy ones.
We had seen this after pauses for three releases, and had called it the price of the order of cancels. But the agent chose to write that CLR: it held notices back only once Netty's own queue passed 1 MiB, behind the kernel's.

| Option | Verdict |
|---|---|
| A bound on unacknowledged bytes | A relay far away always has many in flight, and would get no cancels. |
| `TCP_NOTSENT_LOWAT`, so that Netty sees the backlog | No system call of ours, but the agent would also stop reading such a peer sooner, and its requests would go stale. |
| Renew a CLR's deadline while it is still owed | It would also ride out a stalled path. But it changes the one rule that trusts clocks, and one settled cancel among hundreds would still force the reset. |
| **Write no notice while over 64 KiB are unsent (`SIOCOUTQNSD`)** | Chosen. The kernel is asked once in 64 KiB while the peer keeps up, and once for each read from a node while it is behind. The node repeats the notice as it would any lost copy. |

In a lab with 500,000 subscribers, a generator on one core sent 47,500 requests a second from 33 MMEs, and site a was paused for 8 s. Three runs of each, the old ones first:

| | Before | After |
|---|---|---|
| Resets at the healthy sites | 19, 5, 4 | 0, 0, 0 |
| AIRs that failed, about 2,400 of them at the paused site | 13,014; 8,631; 2,915 | 2,356; 2,360; 2,465 |
| ULRs that failed | 5,496; 1,922; 1,012 | 1,162; 1,994; 2,289 |

ULRs gained nothing certain: 3,500 to 6,900 transmissions got 3002, against about 300. That fits a DWA that is late behind the backlog, which makes the connection's ULRs count as retransmitted,
among so few subscribers that most had registered within 70 s. A path that stalls outright still costs its connection.
