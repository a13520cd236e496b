# A flapping node is judged by its record

## Problem

A change of keys waits for all three sites, unless one is [suspended](suspension.md). Each sign of life began the minute afresh, so a node that answered for 2 s in every 40 failed 92% of new keys and deletions for as long as it went on. Nor was it ever rebuilt.

## Options

| Option | Verdict |
|---|---|
| Acknowledge with a note that one site is pending | That site could go on using the old keys, so it is a weaker promise. |
| A shorter minute | A split that moves from site to site would then stop partitions more often. |
| **Add the silences up, until the node has stayed for 30 s** | Chosen. A first absence is treated as before. |

A silence counts only while the third site is heard, or a replica that was cut off itself would hold that against both others. Its first 1.5 s do not count. We tried without that, and a blip before a long absence then made the site a flapper.
The site's other nodes keep such a record too, and give the node up when it comes to `rebuildAfterSeconds`.

**Readmission.** A flapper that is readmitted at each return blocks changes again at each crash, so it must first stay for 10 s. In those seconds the loss of a second site stops its partitions.
We first asked that of any site with a full record and two absences. `aSuspendedSiteNeverReadmitsItselfBehindTheSurvivorsBack` failed, for a site that returned from a long absence and was cut off for 4 s. Now only a record that *several* absences have filled counts.

## The floor of 7.5 s

A replica that restarts or wakes goes by the time for which it was away. If that is too short for a suspension, it authenticates without waiting for its links, which keeps promise 4 in a split. Any earlier suspension would let it use replaced keys.

| Option | Verdict |
|---|---|
| The replica keeps its own record in the witness | It allows any length of absence, but a reboot loses it, and it does nothing for an operator's order. |
| Every absence of over 1.5 s waits for links | Each restart and pause in a split would fail AIRs for 3 s more. |
| **No early suspension before 7.5 s of silence, and a replica that stops while in touch counts on 6 s** | Chosen. 6 s was already the limit for a pause, and at a site with several nodes. |

The price is at a site of one node. If it is cut off *during* a restart of 6 to 30 s, it now waits 3 s for its links. One that was cut off before it stopped does not. The simulator's check of promise 4 was changed to say so.
We looked at that price again, and found no way round it. Such a node sees the same whether or not an operator has suspended it meanwhile. So either it waits, or the command could free no change of keys for 31.5 s.
A replica that runs while it is suspended counts on no time at all. That guard is a spare: such a replica also counts as left behind, so only `DowntimeTest` fails without it.

A loop whose absences all last under 7.5 s is not suspended. A change of keys then succeeds within that time if it is repeated.

## The command

`hss site suspend` only fills the record, and only of replicas that miss the site just then. So it needs no new entry or rule, an order for a site that answers leaves no mark, and both survivors must still agree.
The API's refusals explain; no promise rests on them.

## In the lab

With real processes and default settings, a node was frozen for 38 s of every 40. Five seconds into its third silence, ten of ten changes of keys succeeded, where all ten had got 503. That run had no other load.
Under 2% of the peak, `hss site suspend` returned 8.4 and 8.5 s after a site had lost power, in two runs.
