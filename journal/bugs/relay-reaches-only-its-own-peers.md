# Another HSS's requests reach only the peers of the same agent process (open)

**Found by.** A reader of the manual.

**How it shows.** In a migration, the old HSS's CLR gets 3002 if its MME is connected only to another agent. So does a routed request with no target up, or with no answer in 10 s, which is what RFC 6733 asks.

**Cause.** Agents have no links with each other.

**Test.** `OpenPeerBugsTest.theOldHssesCancelIsNotRefusedForAnMmeAtAnotherAgent`, expected to fail.

**Still open.** No fix was tried. One is possible, and left to try: carry the request and its answer between agents through a node. That is a new path, not a repair. It would have to keep each CLR behind the ULA that the other agent relays,
and carry foreign bytes on the nodes' links, under their limits. Until then the old HSS gets a true refusal, and connecting each MME to each of its agents avoids it.
