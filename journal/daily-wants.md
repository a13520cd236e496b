# Three daily wants of an operator

An operator's trial asked for barring categories for one subscriber, counts of attached phones and roamers, and the progress of a move.

## Barring for one subscriber

| Option | Verdict |
|---|---|
| Let a subscriber have the profile's attribute `barring` | An attribute's level follows from its tag. A node of 0.8.1 would have read this one and ignored it, so replicas would have told MMEs different things. |
| Bits in the subscriber's row | A byte more for everybody, and a second way to the ULA. |
| **A new attribute, `extraBarring`, that is added to the profile's** | Chosen. The API, files, backups, IDRs and 5G follow the table of attributes, so the only new rule is one union in `Plan`. |

It adds and never lifts, so a tenant needs no grant for it. Its column comes last in an export, so that no earlier column moves.

## Counting phones

| Option | Verdict |
|---|---|
| Scan the rows for each status | A status would stall a shard for as long as it takes to read 10 million rows. |
| Sample them | It would miss the roamers of a small network. |
| **Two counts beside the table, kept by its three setters** | Chosen. A ULR reads words that it has just fetched. We did not time that by itself. |

The counts are not stored: a snapshot's load counts its rows. `ReplicaAgreementTest` compares them with a scan after every entry. They leave out phones that only an AMF has, and do not tell partners apart.

## A move's progress

A status already had each shard's replicas, and the cluster file gives each partition's home. So the agent counts the difference, and no message changed. It counts whole partitions, and not bytes.
