# Faults on real machines

## Problem

The simulator and the lab share one kernel, one disk and one clock, and `kill -9` keeps the page cache. They cannot show
that a flush is a flush.

## The run

Three virtual machines, one for each site, 60 ms apart by round trip, with 1.1 million subscribers. A fourth ran `hss load`
at 19,000 requests a second and the audit beside it. In 280 s: power loss at one site; a site cut off; one link cut; all
three apart; a disk held to 20 operations a second; a clock stepped by an hour and back; power loss at all three, with
their witnesses; a paused site; a site's disk lost and rebuilt; and last a machine destroyed for good.

Neither checker found a wrong answer, among 6.6 million vectors and 19,619 read-backs of acknowledged registrations.
Registration went on within 0.48 to 0.69 s of each loss of a site.

The audit's check that registration resumes within 1 s flagged two faults. In the three-way split there is no majority, so
that is right. The slow disk is a finding: ULRs that the slow site had already taken waited for several half-second flushes,
and about 70 got 3002 before its agent turned to the other sites. The site could hand those over too. It does not yet.

A first try was lost: the destroyed machine could not be replaced in time, so the plan's last step left a single site.
