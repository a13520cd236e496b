# A certificate that did not fit its key was loaded

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** A renewed `diameterTls` certificate beside the old key was logged as reloaded, and every new TLS connection failed.

**Cause.** The files were only parsed. Only the pair for links was proved.

**Fix.** Reading a configuration checks each key against its certificate: `tls`, `adminTls` and `diameterTls`.

**Cost.** A process with such a pair no longer starts.

**Test.** `AgentProcessTest.aKeyThatDoesNotFitAndTlsForARunningApiAreRefused`.
