# A certificate with no DNS name passed for any host

**Found by** an independent tester of Diameter over TLS, a model.

**How it showed.** With a certificate of the trusted authority that had only a common name, a peer got vectors under another host's name, unless that host's entry had `requireTls`.

**Cause.** `PeerLink` took "no certified name" for "no TLS".

**Fix.** It asks the connection whether it is TLS. Every TLS peer needs its Origin-Host among its certificate's DNS names.

**Test.** `RoutingTest.aCertificateWithoutADnsNamePassesForNoHost` failed without the fix.
