# A manual by task

## The problem

A model that played an operator found nothing false in the manual of 0.8.1, and still lost its way in both emergencies. With two sites lost it restored the whole cluster, though a spare machine and a waiver took 17 s.
It learnt only in step 4 of a waiver that this ends every token. And it would have ordered a fifth of the memory that it needed, since the sizes of LTE, VoLTE, Sh and standbys stood on four pages.

The pages were ordered by mechanism, and each fix had added its exception where the mechanism was described.

## The options

| Option | Verdict |
|---|---|
| Shorten every page in place | The order would stay, and the exceptions are true. To delete them loses facts that a developer and a rare incident need. |
| One page for each alarm | An incident raises several alarms, and some raise none. A reader begins with what customers suffer. |
| Pages by task, with the exact rules in a second book | Chosen. Each incident has its harm, steps, side effects and check, and the runbook keeps a short entry for each alarm. |

Words are counted without link targets and table rules.

| | Before | After |
|---|---|---|
| What an operator is given | 80,700 | 36,000, of which 9,400 are reference: settings, alarms, metrics, conformance, performance and the glossary |
| The developers' book | Among those | 49,000 |
| The changelog | 14,000 | 5,500, most of it upgrade steps |

So the goal of 30,000 words is missed by a fifth, and all of `docs/` has not shrunk: the new procedures and the generated reference outweigh what was dropped.

## The generated reference

The records of the cluster file give each setting's name, default and allowed words. Their Javadoc is not there at run time, and is written for another reader, so the meanings are in a properties file that the test holds against the records.

A shard's figures are named where they are counted, in several classes, so no list of them exists in the code. The page is made from the help texts, and a system test compares it with a running node in both directions.

We had believed that every metric had a help text, and a test said so. But a missing text fell back to the metric's name, which passed. Eleven had none. The comparison also showed that Prometheus's library
had been serving `replicas_created_total` as `replicas_total`, since it reserves the suffix `_created`.

## The archive

The known issues and the limits link to the journal in almost every paragraph. The project has no public address to point those links at, and without them the pages would lose their evidence.
So the release build rewrites each link that leaves the archive as a plain path, and the link test runs on the result.

## What was tried by hand

On a lab of 1,000 subscribers, the steps for taking a site out failed no request at 80 a second, and the steps for undoing a wrong bar worked as written. The other incidents were rewritten from the earlier runbook, and not played again.
The worksheet adds up sizes that earlier pages gave. No cluster has run at the size of its example.
