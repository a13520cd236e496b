# An ETag could recur after a restore, if the lost cluster had two waivers

**Fixed,** at the second try.

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** After a backup, two rebuilds met another site's reboot, and each counts as a waiver. A changed subscriber had version 400001. The restore had just the `--extra-jump` that covers their SQNs.
The restored record had its old number and version 400001, and a PATCH with the old ETag got 200. With one waiver it gets 412.

**Cause.** Versions begin at the total surcharge divided by 2^23, times 100,000. The rule of the jump makes a restore's total pass the lost one, but not by a whole 2^23.

**What failed.** Adding 2^23 to every jump. It is sound for ETags, and seven tests of the jump failed with it. Six hold its exact size.
The other showed a jump of 274 million, beyond what a card accepts. Cards would resynchronise after a backup of 41 days and not 42, and at the 7th restore and not the 8th, which earlier releases promised.

**Other options** were worked through on paper.

- Odd multiples for restores and even ones for waivers: two restores of one backup are both odd, so the first one's waivers still meet the second. Padding also costs up to 2^23 SEQs of each jump.
- Adding 2^23 to any `--extra-jump`: a backup of some days covers further waivers by its age, with no such option.
- A count of lives of its own would have to be in the log, the snapshots, the backup and the ledger, and the lost cluster's count would still be unknown.

**Fix.** Versions may recur, and nothing rests on a version alone.

- The ETag is 64 bits of an HMAC over the version, whose key is the record, with the card's keys. So it needs no secret of the cluster's, and tells nothing about a random key. It has 16 hex digits, as a profile's has, so that a 0.7.0 agent answers it with 412 and not 400.
- A bare version in `If-Match` gets 412. Taking it until the cluster's first restore was considered: programs would then have broken on the worst day, and not at an upgrade.
- The agent compares the ETag and then writes, and history can be lost in between. So a put or a deletion also carries a fingerprint of the record that it has read, which the replicas compare. I first meant to leave that window open,
  but [the stories of waivers](etag-recurs-after-a-waiver.md) had already shown a write that straddles one.
- From level 7 on no version is lifted, and a site takes writes while its only peer recovers. The lifting stays in the code for earlier entries.

Lifting also voided a put whose number another subscriber had taken over in the lost history. Such a put must now outlive that loss, and then leaves a number with two subscribers, as any lost change of a number can.

**Cost.** Eight bytes in each entry of a put or a deletion, and an MD5 of the record at each replica. Programs that built `If-Match` from `version` must change.

**Test.** `WritesTest.anETagMatchesNoOtherRecordOfItsVersion`, `LateWritesTest.aWriteReplacesOnlyTheRecordThatItHasRead`, and `LostVersionTest`, with the planted bug `lost-version-passes-for-the-record`.
