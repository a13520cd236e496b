# Two calls of a tenant stopped two sites

**Found by** independent testers of provisioning and of the IMS, both models.

**How it showed.** A tenant stored a subscription with [stray plus signs](subscription-names-another-subscriber.md), and swapped that SIM. The node that took the swap exited, and so did the next when the swap was repeated there.

**Cause.** The API accepted what `CallBounds` refuses. That check throws, which is meant to close a trunk. A link inside one process cannot close, so the process ended. With separate agents it would have failed every other call on that trunk.

**Fix.** `CallBounds` is in the protocol's module, and an agent applies it to each call before it sends it. A call that fails ends alone, as 400 or 5012. Nodes still check what comes to them.

**What lost.** A refusal from the node needs a new constant on the links, so it would wait for finalizing, and would not shield a node of 0.8.0.

**Cost.** The check runs twice for each call; not measured.

**Test.** `NodeClientTest.aCallThatANodeWouldRejectFailsAloneAndIsNeverSent` failed without the fix.
