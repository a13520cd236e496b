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

## A long copy under load

Records wait while the checkpoint is sent, and over 4 MB of them called the copy off. A busy shard sends a partition at 8 MB a second, and [the large run](two-hundred-million.md#the-power-cut) wrote 0.8 MB a second to each of 400 MB.
So no such partition could move or get a standby while the load lasted: there, the stand-ins still had 18 when it ended. We found this because a planted bug was missed. Its early move back never got to its end.

The backlog may now be a quarter of the partition. It follows the checkpoint at four times the pace of its writing, and the copy counts as stored only when under 2 MB are left, so the last step is as short as before.
In a lab with 2 million subscribers a partition and 65,000 requests a second, on four cores, `hss node drain` had not ended after 70 s. It now took 26 s. Each ran once, and no request failed.
A partition that writes at over a quarter of the copy's pace still cannot move until its load falls. Sending the records beside the checkpoint would only have moved the backlog to the receiver, and 0.8.1 could not read that.
That limit [has since gone](bugs/large-partition-never-moves.md).

## Beside 0.8.1

An old holder answers a request with a move, unless it is drained, stands in, or lacks one of the other sites. A new node asks it only in those cases, so drains go on working during an upgrade. Other moves wait until the holder is upgraded.
Our first test for "lacks a site" was that the asker does not hear both serve. That is also true of a node that has just started, so it must see the suspension or the cut link.

Two old nodes can still move a replica between them, so a new peer answers their one question, `Departing`.
A source that is upgraded in mid-move may have released its replica, whose successor takes the very next epoch. So a replica that starts with its site's lock in the log recovers, as after a reboot. Its recovery ends the lock.
