# An address without a host passed the reload, and killed every agent

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** A `dial` address written as a mapping with an empty host was logged as reloaded. Every process with an agent then exited
at its first dial.

**Cause.** Jackson filled `Address` from a mapping through the record's own constructor, past `Address.parse`. The same mistake was in
`via`, whose hosts nothing checked.

**Fix.** A mapping is held to `Address.parse` wherever an address is read, and the hosts of `via` are checked like those of nodes.

**Cost.** None.

**Test.** `SctpSettingsTest.aMistakeIsNamedWithItsLine`, `AgentProcessTest.aViaWithoutAHostIsRefused`.
