# A refused reload changed the backup key

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** Another cluster's files lay on the hosts for 4 s. Every node refused them, but the pieces of those seconds were sealed to the other key, and the folder could not be restored.

**Cause.** The agent held the key's path, and read the file for each piece.

**Fix.** It reads the key with the rest of a configuration that it accepts.

**Cost.** None.

**Test.** `BackupContentsTest.theKeyOfTheLastAcceptedConfigurationIsTheOneInUse`. `AgentProcessTest` had demanded the fault, as its proof that a renamed key is used. The new test shows that by opening a backup.
