# Another HSS's requests reach only the peers of the same agent process (open)

**Found by.** A reader of the manual.

**How it shows.** In a migration, the old HSS's CLR gets 3002 if its MME is connected only to another agent. So does a routed request with no target up, or with no answer in 10 s, which is what RFC 6733 asks.

**State.** Not reached. Agents have no links with each other, so the request would have to cross a node.

**Test.** `OpenPeerBugsTest.theOldHssesCancelIsNotRefusedForAnMmeAtAnotherAgent`, expected to fail.
