# A restart forgot the order to found a cluster

**Found by** a reading of earlier notes, which said only that founding can stick. This is the one way that we found. `FoundingTest` already dealt restarts and lost disks to 4,000 foundings, but its nodes never forgot that they were founders.

**How it showed.** The manual gives `--create` to the first start alone. If the nodes restart before all three sites have met, as when a firewall or a certificate is being mended, no partition ever gets an owner.

**Cause.** The order lived in the process. An empty log may not stand without it.

**Fix.** A node keeps the order as the file `founding` in its data folder, and deletes that once every partition that is placed on it has a log.

**Cost.** An image of the folder from that time holds the order too. It founds a cluster only if both other sites are empty as well, as `--create` would.

**Test.** `LostNodesTest.aFounderThatRestartsBeforeTheOthersRunStillFounds`.
