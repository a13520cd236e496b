# One way to move a replica

## Problem

A replica could change nodes in two ways. A *move* gave it up, and the new node fetched it from another site. A *hand-over* copied it to the new node alive, and served drains.
The move took 448 lines, eleven bug notes, and special cases in Raft's votes and recovery. It sent the table of INDs in one message, and above 500,000 rows sent none, in silence. With 96 partitions that is 48 million IMSIs.

## Options

| Option | Verdict |
|---|---|
| Send the move's table in pieces | It mends one fault, and keeps two mechanisms and a gap with two copies. |
| **Hand every replica over** | Chosen. Nothing crosses the wide-area link, Raft sees a restart, and the site can authenticate throughout. |

A source that cannot write is rebuilt once its site is suspended, as before. Its table then follows as an *offer*, now in pieces of 32,768 rows, so no bound is left.

## What only the move had done

- **Ownership beside two drained sites.** They took it only while the log named a move. Now a drain yields when every undrained site says that it is leaving, and the hand-over says so first. That also ends a hand-over beside one drained and one suspended site, which had waited for ever.
- **Excusing the old node.** A lane avoids the INDs of a sibling that may still issue. If the sender stopped within a round trip of a hand-over, the receiver counted it as such, and sent its AIRs to another site until it was back. We had not foreseen that; two stories of moves showed it.
- **Slow targets.** A hand-over needs a flush at the target within 0.4 s, so a slower disk gets no partition. We kept that.

## Beside 0.8.1

An old holder answers a request with a move, unless it is drained, stands in, or lacks one of the other sites. A new node asks it only in those cases, so drains go on working during an upgrade. Other moves wait until the holder is upgraded.
Our first test for "lacks a site" was that the asker does not hear both serve. That is also true of a node that has just started, so it must see the suspension or the cut link.

Two old nodes can still move a replica between them, so a new peer answers their one question, `Departing`.
A source that is upgraded in mid-move may have released its replica, whose successor takes the very next epoch. So a replica that starts with its site's lock in the log recovers, as after a reboot. Its recovery ends the lock.
