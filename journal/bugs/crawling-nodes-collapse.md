# Nodes that are too slow to keep their links serve almost nothing

**Found by.** Us, while trying [the fix for slow nodes](overload-keeps-long-queues.md) on real processes.

**How it showed.** All three nodes ran with `-Xint` on a busy machine, behind agents at full speed. They served up to 2,200 AIRs a second as the load rose. At 6,000, with ULRs and SRRs in the usual mix, they served under 50,
and the rest got 4181 after 1.6 s. It was the same with and without that fix. With one such node, no AIR failed.

**Cause.** By inference, a node's turns grew longer than the timers of its links, and no site served every partition. The AIR gate then takes the site for one whose AIRs go elsewhere, and opens to 8,000 calls for every 2 to 4 round trips.
Calls expire in the nodes' queues, and no answer comes to be timed.

**Not tried.** Cutting the places when calls expire. Calls also expire in every split and failover, where a cut would hold back requests that can be served.

**Test.** `OverloadTest.WithTheUsualPlaces.aSlowNodeThatHasLostItsOwnerServesWhatItCan`, which failed before.

**Fix.** [The window](../window.md) is timed by probes, whether or not the site serves, and reading is bounded by time.

**State.** Fixed in the model. The interpreted nodes were not run again. On real nodes at a third of a core, service still [dips while the compiler works](starved-processes-fail-requests.md).
