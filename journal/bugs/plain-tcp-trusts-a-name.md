# Over plain TCP a peer can claim any identity (open)

**Found by.** A reader of the manual.

**Cause.** A CER's Origin-Host is checked against the allow list and nothing else. TCP gives no proof of a name.

**State.** No fix exists within TCP. A list of addresses would be a new feature, and is weak behind address translation. Refusing a second connection in a name would shut out MMEs that have several, and would let a stranger
who came first keep the MME out. `requireTls` binds the name to a certificate. It cannot be the default, since it would shut out the peers of every running cluster.

**Test.** `OpenPeerBugsTest.aStrangerCannotConnectInAnMmesName`, expected to fail.
