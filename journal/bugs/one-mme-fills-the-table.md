# One MME filled the table of MMEs

**Found by** an independent tester of the core, a model, on real processes.

**How it showed.** An MME gave another MME-Number-for-MT-SMS in each ULR. After 8,192 in a partition, every other MME got 3004.

**Cause.** Each number takes a place, and no host had a quota.

**Fix.** From level 8 on, a host gets no further place once it has as many as are free. So one host can take half of them, and the next half of the rest. While a host has over half, which only an earlier release allowed, the others share 4,096 further places by the same rule. The column had a spare bit for them. To take places back would have meant cancelling phones.

**Cost.** That host's further ULRs get 3004. Once half the places are taken, each ULR that needs a new one reads them all.

**Test.** `TableOfMmesTest` was expected to fail.
