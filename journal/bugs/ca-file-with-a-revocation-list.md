# A file of authorities with a revocation list stopped the node

**Found by** an independent tester, a model.

**Cause.** The JDK's `generateCertificates` takes every PEM block for a certificate, and a file that begins with `0` for DER. It read the Diameter authorities, the links' authorities, `--ca` and each certificate of our own.

**Fix.** `Certificates.in` picks the certificates' blocks out, and `DiameterTls` gets them from it. The log says that a revocation list is not applied.

**Test.** `CertificatesTest`.
