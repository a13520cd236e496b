# The 1,025th host behind a relay got no relayed requests

**Found by.** The developers, who are models. Release 0.8.0 has it.

**How it showed.** A Gx request for such a host did not reach its relay, unless a route led there.

**Cause.** Agents list only 1,024 hosts of a connection to each other, to keep the listings small.

**Fix.** A connection with more is listed as crowded. A request that finds no other way is offered to it, and leaves only if its host has spoken there. An agent of 0.8.0 lists none, so it is never asked.

**Test.** `ApplicationRoutesTest.thatHoldsHoweverManyHostsTheRelayHasCarried` failed without the fix.

**Cost.** While another site has a crowded relay, a request for an unknown host takes up to two round trips more to reach its route. A connection remembers the last 65,536 further hosts.
