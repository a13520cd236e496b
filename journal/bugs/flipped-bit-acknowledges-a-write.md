# One flipped bit acknowledged a write that two sites refused

**What happened.** A tester, a model, flipped a bit of a key at one site. A bar or a deletion through that site got 200, and the two others refused its entry. The advised rebuild then erased the only copy.

**Cause.** A write carries a fingerprint of the record that its agent read, since lost history can give two records one version. Each replica compared that with its own copy as it applied the entry, and the caller got its own site's result.

| Option | Verdict |
|---|---|
| Leave the keys out of the fingerprint | Any other field can flip too. |
| Acknowledge only when a second site reports the same outcome | It covers every field, but needs a new message, and a round trip for each write. |
| **The proposing replica compares, and the entry carries its verdict** | Chosen. It changes no format, and works beside 0.9.0. |

**Cost.** A write through a replica that is behind the one that was read is refused and tried again.

**Test.** `DifferingReplicasTest.aWriteOnADamagedCopyTakesEffectAtAllSitesOrNone`.

## The fields that a PATCH does not name, and the version

That fix had two holes, which its developer, a model, found by reading. A PATCH wrote back all that it had read but the keys, so it now spread a damaged field. And each replica still compared the version, so one that had flipped let its site alone accept a write.

| Option | Verdict |
|---|---|
| Ask a second site before each write | It covers both, for a further round trip in each write. |
| A checksum in each row | It costs memory and time at each start, and misses an entry that was applied wrongly. |
| Leave out each field that equals the copy that was read | A bar would be lost if the damage is that very bar. |
| **The entry says which fields the request did not name** | Chosen. Each replica keeps its own (`KeptFields`). |
| **The entry says after which write its version was current** | Chosen. A replica whose version differs takes the write if that is still the last (`WriteDate.asOf`). |

Neither changes an outcome while the replicas are alike, and both need level 10. A takeover of a number raises a version without a write, so a partition also remembers the last entry that did that.

**Cost.** About 20 bytes in the entry of a PATCH, and no round trip.

**Tests.** `norDoesOneThroughTheDamagedSite`, `soDoesOneThatTheDamagedSiteAcknowledges`, `WritesTest.eachReplicaKeepsItsOwnValue…`, and the planted bugs `patch-writes-all-back`, `version-alone-decides` and `takeover-leaves-no-index`.

## What is left

Until the comparison, the site answers from its damaged copy. A caller that reads a record there and puts it back copies the damage, and so does a SIM swap, which moves the service that one site has read.

**A restart forgets a damaged offset.** The usual AIR writes nothing and tells nobody. So the disk and the two other sites are the same whether or not the offset flipped and a vector was issued, and nothing that runs after the AIR can be sure to precede the crash.
A jump at each restart cannot pass it either, since a high bit is beyond any jump that a card accepts. The only fix is a check in each AIR, of the offset and of the lane's counter, which is the job of ECC memory. We did not build it.
`aRestartBeforeTheComparisonRepeatsNoSqnOfAWrongOffset` is expected to fail.
