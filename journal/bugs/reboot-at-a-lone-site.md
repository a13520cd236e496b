# A node that reboots at a lone site gives no vectors

**Open. A real attempt has failed:** [the seal](../seal.md). It was not tried again.

**Found by** the author of the recovery, and shown on real processes by a reader of the code.

**Cause.** A reboot takes the witness, so the disk may be an old one, and only the other sites can say which SEQs are free. Serving anyway could repeat an SQN.

**Test.** `UnservedTest.aLoneSiteAuthenticatesAfterAReboot` is expected to fail.
