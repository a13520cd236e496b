# A table of operations

## The problem

A reviewer, a model, added a request for IMS vectors as a stub. It compiled with one error, and skipped four guards on keys and SQNs. The rules for a request were type tests with a default, spread over `Call`, `NodeClient`, `Partition` and `CallBounds`, and its tag stood in three switches.

## Options

| Option | Verdict |
|---|---|
| Make every switch exhaustive | The compiler would then find the places, but a new request would still be an edit of six switches in three modules. Kept for `CallBounds` alone, whose checks are code and need `aka`. |
| An abstract method on `Request` for each rule | 33 records would each gain five methods, and nobody could compare two requests at a glance. |
| **An enum with a row for each request, and no defaults** | Chosen. `Request.operation()` is the one abstract method. |

Four requests change their rules by a field: an SRR that may store, and three reads that may be local. A predicate in each cell would have hidden that, so each has two rows under one tag.

## What the table showed

`GetMmes` had counted as a write, only because it was missing from a list of reads. After a lost link its refusal was reported as "fate unknown". It is a read now. No byte on a link changed.

A wrapper decoded its inner request by the general decoder, so a message of nested wrappers could exhaust the stack. A wrapper now names what it may hold.

## Notices

Eight classes singled out the alert, so a notice of a third application would have counted as an MME's. Each kind now declares its application, and whether it keeps order. A route has a set of applications.
The key of a notice is the subscriber, the host, the application and a topic, which for an alert is its SC-Address. Sh can thus owe one server several notices, one for each topic.
