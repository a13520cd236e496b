# Taking an authority out of the file left its peers connected

**Found by.** An independent tester of clients, a model.

**How it showed.** After the reload, new connections were refused, but the open one still got vectors.

**Cause.** Only a handshake checked a chain.

**Fix.** A reload checks the chain of every open Diameter connection, and of each handshake that was under way.

**Test.** `DiameterSocketsTest.aConnectionEndsWhenItsAuthorityIsNoLongerTrusted`.

**Cost.** A reload also ends a connection whose certificate has expired.
