# One rule for late requests

**Problem.** ULRs, PURs and the other reports each had a loop that submitted a request again after its entry had yielded, and `PartitionLog` had a special case for a held-up PUR.
A request's age reached them in three forms. An S-CSCF's registration would have needed a fourth loop.

**What they share.** Each loop kept an index after which the request counts as having arrived, looked up the subscriber's registered index, and moved the first up to the second if that was harmless.
`LateRequest` now does that once. A kind of request says only whether a result is a yield, and what it may follow.

| Request | May follow |
|---|---|
| ULR | Requests that its replica had proposed before it reached its agent |
| A ULR that may be a revoked SIM's | Reports, while no MME is registered |
| PUR | Reports, and requests that its replica had proposed before it reached its agent |
| NOR or RDR | Anything, if it can undo nothing. Otherwise what was committed before it was sent. A failed text may also follow the ULRs and purges of the next half second. |

The ULR had two such loops, with an index each. One index serves both, since a suspect is refused anyway once another MME has the phone.

Of the simulator's first 300 seeds, 271 kept their fingerprints. With two details put back, all did: a request's date now never falls, and a PUR is dated by the registration that it follows, not by the end of the log.

**One predicate for all** looks possible from the table, and is wrong. A ULR must not pass a report, since a delivered text speaks for the MME that it would displace. A PUR must, or each text would spoil a purge.

**`Age`** is what the agent knows, and what a procedure gets. On a link it is still the wrappers `HeldUp` and `Retransmitted`, and the ULR's flag.
A field on every call would be tidier, but 0.7.0's forms must be written and read until an upgrade is finalized, so it would have been a sixth form and not the only one.
`REPEATED` and the PUR's `ageNanos` are not ages before the agent: they tell of the agent's own earlier attempts.
