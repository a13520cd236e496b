# A replaced node lost its `adminTls` and `diameterTls`

**Fixed.**

**Found by** a model, as a lead. A test of the deployment folder then showed it. It was not run on real processes.

**How it showed.** After `hss cluster replace-node`, the node's new file had no `adminTls`. Where a listener must have TLS, the file gets the cluster's own certificate and authority, so MMEs under the operator's authority would be shut out.

**Cause.** A process file is found by its host, so a node on a new host was taken for a new process.

**Fix.** A process that moves keeps both settings. Their files are copied if the old host's folder has them. The process's own certificate is issued first, so it names the new host.

**Cost.** An operator's own key is copied to the new host, and a certificate that names the old host must be replaced.

**Test.** `DeploymentTest.aReplacedNodeKeepsItsListenersTls`. It failed without the fix.
