# INDs for an HLR

## Problem

Kestrel used all 32 INDs. In a model of a second authentication centre with 30% of the traffic, 40 of 200 cards got one SQN twice when it used them all too.

## Options

Each costs an AIR at most one test of a bit. With the chosen one, a request took 7.1 µs against 7.2, in one pair of runs on one core a site at ten times the peak.

| Option | Verdict |
|---|---|
| Leave it IND 30, which only walks cards up | That is one IND, so the HLR's two domains would spoil each other's vectors. The walk would need a new place. |
| Renumber, so that the HLR gets the range 24 to 29 | A range is what some HLRs take. But each site would move onto INDs that another has used, with SEQs that may be lower. A running cluster could not turn it on safely. |
| Let the fifth slot share the fourth's IND | One line, but two MMEs would spoil each other for good, where the table now drops only the least recent. |
| **Never give the last slot of a half** | Chosen. It frees six INDs, moves nobody, and changes no format. |

## Why it is a setting, and not an entry in the log

A lane that uses fewer INDs is safe beside one that uses more, so nodes may change one at a time. Only the HLR must wait until all have. A node that has not restarted refuses the new file and raises an alarm, which is the operator's check.
An entry would also guard against a node that returns with an old file. But that raises `FILES_DIFFER` at once, and costs at most resynchronisations.

## The table

An entry that has the last slot from before stays, since the log's copy of the table never frees a slot. The search passes over it, and ends at the last of our own slots to appear. With five slots that is the fifth place, as before, so there is one rule for both.
An MME that had that slot takes another, and the vectors that it holds stay good until the HLR uses their IND.
