# A PATCH with `If-Match` undid the write before it

**Found by** an independent tester of provisioning, on real processes.

**How it showed.** A client that counts versions sent two PATCHes without waiting. Both got 200, and the bar of the first was gone.

**Cause.** The PATCH merged its body over the record that it had read, but wrote on the version in the header, which a second read confirmed a round trip later.

**Fix.** Every conditional write reads the record, holds the condition against that, and writes on that very version. If a rival comes between, it starts again.

**Cost.** A conditional PUT or DELETE takes one more read.

**Test.** `WritesTest.aPatchNeverWritesOnAVersionThatItHasNotRead`.
