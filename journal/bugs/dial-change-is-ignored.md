# A dialled peer's old address stayed in use after a reload

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** 35 s after a change of `address` or `tls`, routed requests still went to the former address.

**Cause.** A connection did not know the entry that it was dialled by.

**Fix.** It keeps that entry, and sends a DPR when the entry leaves the settings. The new address is dialled once it has closed.

**Cost.** Routed requests get 3002 between the DPR and the new connection, unless the route has a second peer.

**Test.** `RoutedGuardsTest.aDialledPeerIsLeftWhenItsAddressChanges`.
