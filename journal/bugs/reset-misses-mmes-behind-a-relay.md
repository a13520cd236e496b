# hss reset left out an MME whose ULRs had all been routed

**Found by.** An independent tester of relays and migrations.

**How it showed.** In a migration, an MME behind a relay got no RSR, and the command exited 0.

**Cause.** A host behind a relay counted as an MME only after a ULR that we served.

**Fix.** Any authorised S6a request makes it one. An agent also remembers the MMEs of routed ULRs beyond their connection, and a Reset with
a prefix tries them through every relay or names them.

**Cost.** That memory ends with the process.

**Test.** `RoutedGuardsTest.anMmeBehindARelayIsResetThoughItsUlrsWereAllRouted`.
