# An Open5GS export that was imported back raised every SQN

**Fixed.**

**Found by** a model, as a lead. A test then showed it on real processes. The manual had named it as an exception.

**How it showed.** One export and `import --update` raised a subscriber's SEQ by 327,680. After a restore or a waiver, each such round would add the surcharge too, which spends the card's range.

**Cause.** Open5GS stores the next SQN to use, so the export wrote the bound plus one. That lacks the mark by which the cluster knows a bound of its own, and so counted as used.

**Fix.** The export writes the bound itself, which no site has issued. Taking one off at the import lost on paper: it would lower every real SQN from Open5GS too.

**Cost.** Open5GS goes on from an export with IND 31, not 0. Files that were exported earlier still raise SQNs.

**Test.** `ProvisioningTest.anUpdateResetsNothingForWhichItsFormatHasNoPlace` now checks the SQN too. It failed for `open5gs` without the fix.
