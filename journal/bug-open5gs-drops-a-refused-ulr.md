# Open5GS's MME drops a refusal of its ULR (open)

**Found by.** A reader of that MME's source, at version 2.7.7.

**How it shows.** The MME discards a ULA that lacks ULA-Flags and Subscription-Data, so the phone hears nothing until its own timer ends.

**State.** Not tried. TS 29.272 allows those only with success, and sending a subscription with a refusal could make another MME serve a phone that may not roam.

**Test.** `OpenPeerBugsTest.aRefusedUlrIsAnsweredAsOpen5gsNeeds`, expected to fail.
