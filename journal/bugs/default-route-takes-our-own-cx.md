# A default route for Cx or Sh sent our own subscribers' requests to a hub

**Found by.** An independent tester of clients, a model.

**How it showed.** A MAR for our realm left by an external peer.

**Cause.** `*` fitted our realms too, which Gx needs.

**Fix.** For an application that we serve, and a peer that has its role, a default route takes none of our realms.

**Test.** `ApplicationRoutesTest.aDefaultRouteLeavesOurOwnRealmToUs`.

**Cost.** To relay our own realm for such a peer, a route must name it.
