# A write beside `--overwrite` made its subscriber's number unknown

**Found by** an independent tester of backups, a model.

**How it showed.** A PATCH during the load made SRRs for that number get 5001 for half a second.

**Cause.** The load's row yielded to the later write. The restore took every refused row for one whose number is taken, and wrote it without its number first.

**Fix.** Only a row that is refused for its number goes that way. Others are sent again as they are, three times at most, and then named. A refusal that names no row also fails the restore.

**Cost.** One more pass for each try.

**Test.** `RestorerTest`.
