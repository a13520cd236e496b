# A rollback keeps the AMF, SMSF, IP-SM-GW and AAA server

**Found by** a tester, which was a model, on real processes.

**How it showed.** When the range returned, texts went to the nodes of before the rollback, and another AAA server got 5005.

**Cause.** The Reset of a rollback erased only the MME.

**Fix.** From level 10 it goes through [the table](../table-of-nodes.md), as does a ULR at the other HSS. Agents hold an AAA server's notices back while the route stands, and `--drain` waits for withdrawals at both kinds.

**Test.** The rows of `NodeTableTest` that begin with rollback or ULR, with the planted bug `rollback-keeps-other-nodes`.
