# A conditional profile change that broke off could not be finished

**Found by** an independent tester of provisioning, on real processes.

**How it showed.** A PUT with `If-Match` got 503, and its repeat 412. A GET showed the new profile, but some partitions kept the old one for good.

**Cause.** The condition was held against the first partition's copy, and the refusal came before the copies were compared.

**Fix.** Before a 412, the copy that a GET shows is spread to every partition.

**Cost.** None unless the copies differ.

**Test.** `WritesTest.theRepeatOfAConditionalProfileChangeThatBrokeOffFinishesIt`.
