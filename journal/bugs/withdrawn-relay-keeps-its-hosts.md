# A peer that lost the role relay still got other hosts' notices

**Found by.** A reading of the code by someone who did not write it.

**How it showed.** After the reload, notices for the hosts that had been seen behind it still went there.

**Cause.** A reload made hosts pass the allow list again for requests only.

**Fix.** The connection drops the hosts that it may no longer carry, and is announced to the shards afresh. Each notice is also checked
against the allow list when it is written.

**Cost.** None.

**Test.** `BehindRelaysTest.aRelayThatLosesItsRoleLosesItsHosts`.
