# One MME filled the table of MMEs

**Found by** an independent tester of the core, a model, on real processes.

**How it showed.** An MME gave another MME-Number-for-MT-SMS in each ULR. After 8,192 in a partition, every other MME got 3004.

**Cause.** Each number takes a place, and no host had a quota.

**Fix.** From level 8 on, a host gets no further place once it has as many as are free. So one host can take half of them, and the next half of the rest. A table that was filled before stays full until its phones register at an MME that has a place, or are cancelled.

**Cost.** That host's further ULRs get 3004. Once half the places are taken, each ULR that needs a new one reads them all.

**Test.** `TableOfMmesTest` was expected to fail.
