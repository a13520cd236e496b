# One independent try for each fix

An independent tester, a model, tried the fixes of 0.7.0's known bugs on labs of real processes. It wrote its cases from the manual and the list of bugs, and also read the code for places to aim at.
The 19 scripts that had shown the bugs all passed. Waivers, lost disks, upgrades under load and the console were not part of this try.

| Subject | Relatives | Result |
|---|---|---|
| Partners' relays | 1,040 AIRs and ULRs, over 2 relays, 13 names, 4 realms and 5 networks; PUR, NOR and RDR in borrowed names; two networks in one request; notices and Resets for hosts that are away | **A name that ends in a dot** named no network. |
| Other HSSes | CLR, IDR, DSR and RSR for another's IMSIs and names; real pairs of networks | **310/012 could cancel 310/120's roamers,** and 334/020 was refused its own. **The old HSS could reset in a partner's name.** |
| S6c | Reports 75 s late, of each cause, behind an SMS router, and for purged phones; flags of SRA, RDA and ALR; seven hosts of one address across a kill; four hosts forgotten | Held |
| The API | 40 malformed calls, 21 addresses, every mode of a bulk load; an ETag across sites, a resynchronisation, and a restore that brought its version back | Held, but see below |
| Writes that were given up | A slow body, a site that is cut off, and open loads beside a bar, a deletion and new keys | All yielded. |
| A hung audit log | Eight kinds of change, with a full pipe as the file | 503 within 2 s, and nothing stored. A backup went on. |
| `--local` | After a split in which the other sites issued vectors, a pause, a restart and a reboot | The restore passed every SQN. A rebooted site needs a waiver first. |
| Rollback | A mistaken route, a drain, and a forced one whose report a split had lost | No cancel while routed, and each dropped one was listed. |
| Import and ledger | 32 odd or joined inputs; 64 other ways to save one file; a cut line; a restore from before 0.7.0 | **A comment that ran into a card** was missed if it had another separator. None of the 64 was misread. |
| `addresses`, exit statuses | Ranges, a second CER, a dialled peer, a reload; no metaspace, no direct memory | Held |

The finds in bold are mended, each with a test that failed before. [The border](border.md#another-hss) has the causes of the first three.

**What the tester got wrong.** It sent a GET with `X-HTTP-Method-Override: DELETE`, saw 200, and took that for a read. The GET had deleted, as the API's author found meanwhile. A status alone proves nothing: read the record afterwards.

**The tests that were replaced.** Most differ only as the behaviour does. The largest loss was in no list: ten classes of the partition's rules still wrote their entries at level 6, so they no longer tested what a new cluster runs.
At level 7, 17 of the module's 212 cases failed, all for a rule that was changed on purpose, or for an earlier release's entry behind a later one. The classes now run at the latest level, and those cases name level 6.
When a level is added, look for helpers whose default is the old one.
