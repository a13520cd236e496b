# The old HSS's CLRs kept going to a relay that had lost their MME

**Found by.** An independent tester of the fix for our own cancels (`cancels-stick-to-a-lost-relay.md`), who looked for the same mistake elsewhere.

**How it showed.** Ten of ten CLRs got the first relay's 3002, though the MME's last ULR had come by the second.

**Cause.** A relayed request took the oldest connection that had carried the host, and its answer was passed back whatever it said.

**Fix.** A relay's 3002 or 3003 counts as a lost way: the request is sent again by another, up to twice.

**What failed.** The first fix left out connections and not relays, so one relay with three connections used up the tries. A second tester found that, and `resent-cancel-falls-behind-the-ula.md`.

**Cost.** A relay that drops the request without a word is still tried first each time.

**Test.** `RoutedGuardsTest.theOldHssesCancelTriesTheNextRelayWhenOneHasNoWay`.
