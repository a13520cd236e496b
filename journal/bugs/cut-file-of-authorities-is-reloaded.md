# A file of authorities that was cut short was reloaded

**Found by** an independent tester of Diameter over TLS, a model.

**How it showed.** A copy broke off in the second of two certificates. The agent logged "Reloaded", and that authority's peers failed their next handshake.

**Cause.** The configuration checked only that the file could be read, and Netty passes over an unfinished block.

**Fix.** Each `ca` is parsed as the configuration is loaded, by Bouncy Castle: the first try used the JDK's parser, which is as lenient as Netty's. A cut that falls just between two certificates cannot be seen.

**Test.** `DeploymentTest.aFileOfAuthoritiesThatIsCutShortIsRefused` failed without the fix.
