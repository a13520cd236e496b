# A replaced node's TLS setting named a path on the administration machine

**Found by** following a lead from a reading of the code, with `hss cluster replace-node` itself. The lead was that an absolute path is carried without its file.
That is so, and is right: such a path names a file on the host, which the deployment's folder never had. `add-node` carries no setting.

**How it showed.** `adminTls` named `../../../own/a-node1-key.pem`. The new host's file had that as an absolute path on the machine where the command ran.

**Cause.** The old file was read with its paths resolved, and only those inside its folder were made relative again. On a host that folder is `/etc/kestrel`.

**Fix.** The paths are read as they are written. It costs nothing.

**Test.** `DeploymentTest.aReplacedNodeKeepsPathsThatLeadOutOfItsFolderAsTheyAreWritten`, seen to fail first.
