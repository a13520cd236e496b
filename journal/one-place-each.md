# One place for each decision

A reading of 0.6.0 beside etcd's raft and KRaft found states kept as loose booleans, and a new Diameter command that touched 13 classes, where most omissions compiled.

## Handlers

| Option | |
|---|---|
| A class for each command | Six small files, and what a whole application shares (its role, Supported-Features) written in each |
| A table of lambdas | A missing row is found at run time, as before |
| **An enum for each application** | Chosen. A new constant does not compile until it has a grammar, an admission class, a call, results and a body, and a new `Command` not until `Handler.of` places it |

A `default` remains where the set is open: AVPs, RAT types and tags from a peer. `Call` has two that fall on the safe side, taking an unknown request to write and to need the owner.

## A replica's state

We first meant one sealed type for everything. But a replica is an owner or a follower whether or not it is recovering, since it must commit an entry to end a recovery, so one type would have been a product of two. There are two:

- `Standing`, in the log: leader, follower, orphan or looking. It replaces three nullable fields, and only `Standings` changes it.
- `Phase`, in the node: recovering, running, superseded or closed. It replaces three booleans, and only goes forward.

`Readiness` is derived from these, the links and the disk, and is what callers are told. `Leader` and `Follower` are themselves the states: a record around each would be one more cold object for every message.

## Timers

`Timings` has each timer that bounds another, with the relation checked for every round trip. Writing those relations down found one fault: a ULR waited a fixed second for a cancel's answer, which
distant sites would have used up on the way. It now grows with the round trip. Timers that only pace one class's own work, such as retries and polls, stay beside it.

## Left as it is

`Command`, `Message`, `Envelope` and `Peers` each name one class on the Diameter side and one in the log. No file imports both, and three of them are the standards' own words.
The two log throttles do different jobs: `Complaints` counts repeats of one line, and `EventLog` bounds lines that all differ.
