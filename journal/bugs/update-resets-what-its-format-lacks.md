# An update from srsRAN or Open5GS lifted a ban on roaming

**Fixed.**

**Found by** an independent tester of the operator's tools, who saw it once on real processes.

**How it showed.** An export in either format was imported back with `--update`. Every subscriber moved to a profile that the import had made up, and some lost static addresses. A ban on roaming was gone. Nothing said so.

**Cause.** A row of these formats stands for a whole profile and all addresses, but holds only part of them. The importer filled in the rest with defaults, and an update stored that.

**Fix.** An update asks the cluster for each row's subscriber, and works out what an export of it would be imported as. If the row says the same, the stored profile stays. If it differs, the profile is replaced
only where that round trip loses nothing, and otherwise the row is refused. Addresses are judged alike. So no list of each format's gaps is needed. An export now counts the bans that it leaves out.

Laying the row's fields over the stored profile would refuse nothing. It would make a profile for each pair of old profile and row, and must guess which APN an srsRAN row means.

**What the first fix broke.** An independent tester of it found three faults on real processes.

| Fault | Cause | Now |
|---|---|---|
| 20 of 20 profile changes that were made during an import were undone. | A row that kept its profile wrote back the name that had been read, so that the last of two rows for an IMSI would win. | It leaves the field out, unless one of the last 70,000 rows that replaced something had its IMSI. |
| An outage of 6 s ended the import. | The question was asked once. | It is repeated for 25 s. |
| Rows that named the subscriber's own profile were refused, once that had been edited. | Only the name that an export would get counted as the same. | The stored name counts too. |

Leaving fields out broke two more things, which the same tester found. `--show` printed the defaults for them, and now prints `as-stored`. The rows of a new IMSI did not count as earlier ones, and now do.

**The gap between the question and the write.** A row that changed the profile still lifted a ban that was set in between. One that did not added a deleted subscriber again, on `default`. Rows are read in batches, so `--rate` widened the gap.
Each row now carries `ifStored`: that the subscriber existed, and the profile and addresses that it may replace. The agent holds that against the very version on which it writes, and refuses the row otherwise.
That also covers a subscriber that is added in between. The profiles are read again for each batch, with the same patience as the rows: a busy cluster had ended the import at that call.

Two other ways lost on paper. The version as the condition fails for a row whose answer was lost, for a second row of one IMSI, and after a change of any other field.
Judging in the agent would put the formats into the API, and a row's profile must be made before the row is sent.

A profile that is itself edited after a batch's read is not looked at again. A row may then move a subscriber off it, as it would have just before the edit.

The condition made each remembered row larger, and an independent tester of data found that 600,000 rows no longer fitted a heap of 128 MB. Sharing equal values would not help rows with addresses.
Such an update now sends 50,000 rows a request, and so remembers 70,000. `DisturbedImportTest.aLongUpdateFitsASmallHeap` failed without that.

**Cost.** One more read of each row, and one of the profiles for each 10,000, for an update in these two formats. Such a subscriber's service must be changed by `csv` or `--profile`. A row that meets a change is refused, and the import exits 1.
The tester's script wanted the deleted subscriber back with the row's profile. It now stops at the 404, since the deletion stands.

**Test.** `ProvisioningTest.anUpdateResetsNothingForWhichItsFormatHasNoPlace`. It failed without the fix, as did a test in `DisturbedImportTest` for each fault of the table.
So did `anUpdateLiftsNoBanOnRoamingThatIsSetAfterItsRead` and five more there, for the gap. `WritesTest.norIsThatOfARow` has the condition's bad uses.
