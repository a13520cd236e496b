# Messages that can gain a field

## Problem

Three of five upgrades stopped whole sites, because any new field raised the wire version. The log also stored a wire `Request` as it came, so a link's bytes could not change without the disk's.

## Options

| Option | Cost for a message that uses nothing new | |
|---|---|---|
| SBE, generated | 8 bytes of header, and fixed-width fields | Its flyweights would replace every record and every switch over them, and an `Accepted` of 4 bytes would triple |
| Protocol Buffers | A tag for each field, and objects for each message | Garbage on the path that is losing it |
| "Read another field if bytes remain" | Nothing | Only one part of a message can use it. A `Call` ends in a `Request`, and an `Envelope` in a Raft message, so a wrapper could never grow |
| **Numbered fields behind the fixed ones** | Nothing | Chosen. 2 bytes for each field that is not at its default |

Frames already had lengths, and no reader minded a tail, so an older reader needed no change. The exception was `Release`, which took the rest of its message as data. Records in lists (a replica's status,
a subscriber's state) got a length each. NOR's gateway and RDR's reason, both new since 0.6.0, are the first added fields.

The simulator appends an unknown field to every message for two of its three sites, so every sweep would notice a reader that takes the tail for something else.

## The log

`LoggedChanges` now owns the bytes of a caller's change on disk, and the old tags went there from `Request`. We weighed a second record for each of the 17 changes. The state machine would have read the same values under other names,
so only the codec is apart. Subscribers, profiles and hosts still have one encoding for link, log and snapshot; a checksum in `LoggedChangesTest` stops a change to one from reaching the disk unnoticed.
