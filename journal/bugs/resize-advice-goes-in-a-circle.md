# The advice for a change of shards could not be followed

**Found by** a tester, which was a model. `hss init` said "replace the node to resize it", and `hss cluster replace-node` refused in the same words.

**Cause.** The message meant a new node, and the command of that name keeps the node and changes its host.

**Fix.** It names `add-node --shards` and `remove-node`.

**Test.** `ClusterConfigTest.aSuccessorKeepsThePartitionsAndTheShards`.
