# How long a report of "absent" holds texts back

## Problem

An RDR with "absent" set MNRF, and SRRs then got 5550 until a ULR, a NOR or a delivered text cleared it. But an MME sends that NOR only if it has failed a text itself.
One SMS centre whose source was read reports every final failure as "absent". On a lab, one such report about a phone that had been attached for 80 s refused 6 of 6 SRRs in 101 s, and nothing would have ended that before the next ULR.
0.8.1 listed this as a limit of *very late* reports. That was a wrong guess: it needs no lateness.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| An IDR with UE-Reachability-Request | It needs feature bit 26, so a second mend is needed for MMEs without it. An idle phone is reported only at its next radio contact. |
| Always give the MME, as two other HSSs do | Texts flow. But the reporting centre waits for an alert that never comes, and TS 29.338 5.2.1.3 is never followed. |
| Give the MME to a centre that is on the list already | It needs no time. But a query with a single attempt, or no SC-Address, never gets on the list. |
| A hold and an alert after every report | For a phone that is really off, each alert causes a try, a report and the next alert, for ever. |
| One hold for each absence, and one round of alerts at its end | Chosen |

## The rule

The report that sets MNRF for a registered phone begins a hold. It ends with the first settlement whose retransmission horizon has passed it, after 70 s, so replicas still read no clock.
The waiting centres are then alerted, and SRRs get the MME, with MNRF in MWD-Status. A try that fails there makes the MME owe a NOR, so the list stays for that.

A row has no room for a time, and `registeredIndex` would make the report overtake late ULRs. So the holds are a queue of their own, in a chunk of their own.
A flag without a hold withholds nothing. Whatever loses a hold therefore errs toward delivery: the bound of 4,096 in a partition, and a restore.

## Later reports

At first only the report that set MNRF began a hold. A tester, a model, sent a second false report after it had ended: 0 of 12 alerts came in 100 s, against 12 of 12 without the first report.
An alert for each centre that is new on the list would have left the same centre's second report out, and that is the usual case.

So an ended hold stays in the queue for another 70 s. In that time, a report from a centre on the list is taken for the try that we asked for. Any other report begins a hold, at a gateway too.
A centre that takes over 70 s to try can thus be alerted every 140 s or more, until its text expires. While the queue is full, a listed centre begins none, or an outage of many phones would feed itself.

Phones that were marked absent before level 9 had no hold, so their centres went on waiting after the upgrade. The first entry of level 9 now begins one for each, by one pass over the rows, and the simulator's model no longer excuses that alert.

## Cost

A phone that is really off costs each waiting centre one alert and one try. After the hold, each new text to it costs a try at the MME, and can cost one more alert and try.
An SRR looks at the queue only if MNRF is set, and a ULR never does.

A NOR with "UE Reachable from MME" now counts as the phone's return too.
