# A last site that had rebooted could not be backed up

**Found by** the author of local backups, a model.

**How it showed.** `hss backup --local` got 503, though that site had the only copy.

**Cause.** A replica that is recovering served nothing, since its disk may be an old image.

**Fix.** While it reaches no other site, it serves the local reads that a backup makes, unless its disk was empty or damaged. The command asks for `--age`, as after any restart.

**Cost.** If the disk is an old image, the operator must give the age of that image.

**Test.** `OpenProvisioningBugsTest.aLastSiteThatHasRebootedCanBeRead`, and `LastSiteTest`.
