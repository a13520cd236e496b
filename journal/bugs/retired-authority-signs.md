# A retired certificate authority came back

**Found by** a tester, which was a model. It changed the authority on the hosts, as the manual then said. `hss cluster replace-node` made a host that no other trusted, and `renew-certificates` overwrote every good certificate. Both exited 0.

**Cause.** The commands sign with the pair in `deployment/authority/`, and never looked at what the hosts trust.

**Fix.** Whatever signs first checks that every process trusts that authority, that the key fits it, and that it has not expired. Otherwise a renewal changes nothing, and a new process gets its folder without a certificate, with exit code 1.
We first refused that too. A second tester, also a model, showed that an operator with a company's authority could then replace no node.
A new host now copies `ca.pem` from another host. It used to get the signing authority alone, and so refused half of the cluster in the middle of a change.

**Test.** `DeploymentTest.nothingIsSignedByAnAuthorityThatAHostLacks` and the two after it.
