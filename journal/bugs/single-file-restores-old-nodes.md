# A single file gives back nodes that had left

**Found by** two testers, which were models, on real processes.

**How it showed.** After its restore, SRRs named an IP-SM-GW and an SMSF that had deregistered, a read named a former AMF, and another AAA server got 5005.

**Cause.** The restore sent each row's nodes, whatever the kind of backup.

**Fix.** Those of a single file are [doubted](../table-of-nodes.md#doubted-registrations). A cluster below level 10 gets none.

**Cost.** A phone that had stayed gets texts on 5G or over the IMS only once it has registered again.

**Test.** `AmfBackupTest`, which had demanded the old behaviour, and the rows of `NodeTableTest` that begin with file.
