# An agent with an older file, or with no node in reach, admitted peers from any address

**Found by.** The developers, who are models. It was a known issue of 0.8.0. A reviewer, also a model, added the second case.

**How it showed.** An upgrade from 0.7.0 was finalized though one agent's file had entries without `addresses`.

**Cause.** The file was checked only at a start or reload, and only if the level was then known to be 7.

**Fix.** Each agent refuses plain connections for such an entry unless a node has told it that the level is 6, and closes them when the level rises.

**Test.** `PeerAddressesTest` and `OpenListenerTest`.

**Cost.** Finalizing cuts off the peers of an agent whose file is stale, until it gets the new one.
