# An agent that never heard a stand-in gets vectors of replaced keys

**Found by** a developer, a model, as what [an earlier fix](former-holder-as-a-last-resort.md) leaves open. The test below shows whom the agent asks. It does not run real processes.

**How it shows.** A node freezes and its sibling stands in. New keys or deletions are acknowledged. The site is cut off, the node wakes, and the stand-in stops or reboots. An agent that has never heard the stand-in, such as one that has just started, sends AIRs to the former holder, which has the old keys.

**Cause.** `ReplicaMap` learns of a change of keys only from the copies that name it, and keeps that in memory. Until the stand-in speaks, the former holder looks like the current one.

**Not fixed.** No fix has been tried. To wait for every sibling would refuse AIRs in any split with a dead node, in which a site must authenticate. A short wait would only help where the stand-in is about to speak.

**Test.** `LastIssuerTest.norIfThatSuccessorHasYetToTellTheNewAgent` is expected to fail. Its stand-in is connected, and speaks just after the AIR.
