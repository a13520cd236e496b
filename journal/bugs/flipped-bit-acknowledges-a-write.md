# One flipped bit acknowledged a write that two sites refused

**What happened.** A tester, a model, flipped a bit of a key at one site. A bar or a deletion through that site got 200, and the two others refused its entry. The advised rebuild then erased the only copy.

**Cause.** A write carries a fingerprint of the record that its agent read, since lost history can give two records one version. Each replica compared that with its own copy as it applied the entry, and the caller got its own site's result.

| Option | Verdict |
|---|---|
| Leave the keys out of the fingerprint | Any other field can flip too. |
| Acknowledge only when a second site reports the same outcome | It covers every field, but needs a new message, and a round trip for each write. |
| **The proposing replica compares, and the entry carries its verdict** | Chosen. It changes no format, and works beside 0.9.0. |

**Cost.** A write through a replica that is behind the one that was read is refused and tried again. A PATCH writes back the fields that it has read, though never the keys, so it can now spread one that is damaged.

**What is left.** A flipped bit in the version itself still lets that site alone accept a write, until a comparison finds it within a minute or two.

**Test.** `DifferingReplicasTest.aWriteOnADamagedCopyTakesEffectAtAllSitesOrNone`. Beside it, `norDoesOneThroughTheDamagedSite` shows the PATCH and `soDoesOneThatTheDamagedSiteAcknowledges` the version. Both are expected to fail.
