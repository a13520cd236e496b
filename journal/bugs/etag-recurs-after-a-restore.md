# An ETag can recur after a restore, if the lost cluster had two waivers

**Open.** One fix was tried, and left out.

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

**To avoid it.** After more than one waiver since the backup, add 8,388,608 more to `--extra-jump`. Or have clients read again after a restore.

**Test.** `LateWritesTest.norOneFromALostClusterWithTwoWaivers` is expected to fail.
