# One winner among racing profile changes

## The problem

Each partition has its own copy of a profile, and `PutProfile` is unconditional. An agent checked `If-Match` and then wrote, so
two agents could both pass the check, and both could answer 200. The cure had to work beside nodes of 0.3.0.

## Options

| Option | Result |
|---|---|
| A conditional `PutProfile`, first at partition 0 | Needs no clock, but a node of 0.3.0 stops at a log entry that it cannot read. It would need a way to know that every node is upgraded. The winner's copies to the other partitions could still cross the next winner's. |
| A claim on the ETag alone | A winner that dies before it writes blocks that profile for ever, so it needs a takeover too. ETags also recur, and unconditional edits of one APN would still overwrite each other. |
| **A lease, kept as a claim in the number directory** | `ClaimNumber` is already a compare-and-swap on a version, in every release. Nodes and the wire are unchanged. |

None but the last was built.

## The lease

There is one for all profiles: an agent already made its own changes one at a time. It costs two more round trips for each change.

`ClaimNumber` also succeeds on a free claim, so a renewal cannot tell that a rival has come and gone. It [counts only within the term](bugs/large-profile-never-reaches-all-partitions.md).
The holder starts no write after 8 call times, and a node refuses a call that is older than one. A rival takes over after it has
seen one version stand for 10. So a paused agent writes nothing late, and only the rates of clocks matter.

At first, a write that a *node* had accepted and whose fate was unknown could be applied after the next holder's. That is [fixed](bugs/write-in-doubt-undoes-a-later-one.md):
the holder hears of the doubt only once its call has expired, and keeps the lease until then. `DoubtfulAnswersTest` checks that wait for `PutProfile` and `DeleteProfile`.
