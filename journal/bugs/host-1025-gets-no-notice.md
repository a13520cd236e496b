# The 1,025th host behind a hub got no notices

**Found by.** An independent tester of the relay and the border, a model.

**How it showed.** An MME with no network in its name registered phones, and got no CLR for them in 60 s.

**Cause.** Such a host gets notices only where it has spoken, and a connection remembered 1,024 hosts.

**Fix.** A connection also keeps the keys of the last 65,536 further hosts.

**Test.** `BorderTest.aHostGetsItsNoticesHoweverManyItsRelayHasCarried`.

**Cost.** A few MiB for such a connection at most. Relayed requests needed [a fix of their own](host-1025-gets-no-rar.md).
