# An empty or old disk never rebuilt while another node of its site was down

**Found by** an independent tester of disks: the empty disk on real processes, and the old one by reading.

**How it showed.** A node on an empty folder hosted nothing for as long as its sibling was dead. A node on an old disk dropped its replicas, and did not make them again.

**Cause.** A replica is started only if no other node of the site has one, and a dead node never says so. An old disk that met a later generation took it for a move to that silent node.

**Fix.** Each replica announces which site it has suspended. Once both other sites have suspended this one, no copy here is needed, and the place is vacant (`Placement.isVacant`). An old disk keeps its
replica and asks on. As it has no generation, it is suspended in time, and then recovers. A timer alone would not do: it could fence a copy that is needed.

**Cost.** Such a rebuild begins only after `suspendAfterSeconds`.

**Tests.** The two tests of `SickSiteTest` with a dead node.
