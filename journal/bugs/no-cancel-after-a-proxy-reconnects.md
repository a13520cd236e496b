# After a proxy reconnected, the hosts behind it got no notices

**Found by.** An independent tester of relays and migrations.

**How it showed.** A proxy that lists S6a and S6c in its CER reconnected. CLRs, IDRs and ALRs for the hosts behind it were parked until each
host sent a request.

**Cause.** A peer led to unseen hosts only if it offered the relay application.

**Fix.** The role `relay` decides for a peer with its own entry. The first idea was to let the role alone decide, but a wildcard entry may
give it to MMEs too, as a lab's does, and they would be sent each other's cancels. Such a peer counts as a relay once any shard has seen it
carry a host, and shards keep that by its name across connections.

**Cost.** A proxy under a wildcard is forgotten once every node has restarted, until it next carries a request. One more message on links.

**Test.** `BehindRelaysTest.aProxyLeadsAnywhereByItsRoleThoughItOffersNoRelayApplication`, and `AgentsTest`, which uses the new message and
so cannot run on the old code.
