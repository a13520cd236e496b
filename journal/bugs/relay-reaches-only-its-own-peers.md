# Another HSS's requests reached only the peers of the same agent process

**Fixed,** from level 7 on.

**Found by.** A reader of the manual.

**How it showed.** In a migration, the old HSS's CLR got 3002 if its MME was connected only to another agent.

**Cause.** Agents had no links with each other.

**Fix.** They now [reach each other through the shards](../routing-agent.md). Both ends choose the same shard, which keeps a CLR and a ULA in their order.

**Tests.** `RoutingTrapsTest.anotherHssesCancelAndUlaReachAnotherSiteInTheirOrder`, with the planted bug `agents-disagree-on-the-way`. The earlier test had one agent and no MME, so it could never pass.
