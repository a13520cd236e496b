# Over plain TCP a peer could claim any identity

**Found by.** A reader of the manual.

**Cause.** A CER's Origin-Host is checked against the allow list and nothing else. TCP gives no proof of a name.

**Fix.** An entry lists its `addresses`. Where any listener is beyond loopback, each entry needs those or `requireTls`, and `[any]` says that the network is trusted.
All addresses of a connection must be listed. An SCTP peer names its further addresses itself, so with "any of them" a stranger could add an MME's.

**Where a file without them is refused.** 0.7.0 refuses the new key, so the two releases have no safe file in common.

| Place | Rule |
|---|---|
| `hss init` for a new cluster, and `hss node --create` | Always |
| `hss init` for a cluster that exists | If any entry has `addresses`. Otherwise it warns, since it cannot see the level. |
| `hss cluster finalize` | By the file of the agent that is asked |
| A start or reload of a process with an agent | From level 7 on |

**Options that lost.** Refusing a second connection in a name would shut out MMEs that have several, and would let a stranger who came first keep the MME out.
Refusing peers at level 7, in place of the file, would have let `finalize` cut off every MME of an agent whose copy of the file was stale. Remembering in `hss init` that a file once had addresses would have blocked a rollback.

**What is left.** Hosts that share an address or a range can use each other's names, and a relay is trusted for the hosts behind it. An agent that starts with no node in reach takes the file, but admits no such peer until a node has told it a level below 7 (`PeerAddressesTest.norDoesItAdmitAnyBeforeANodeHasToldTheLevel`).

**Test.** `PeerAddressesTest` replaces a test that was expected to fail. `ClusterConfigTest`, `DeploymentTest` and `OpenListenerTest` cover the refusals.
