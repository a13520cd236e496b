# MMEs that keep dying under new names each leave their notices

**Open.** No fix was tried.

**Found by.** A model, while it [bounded what is kept for one absent MME](bug-absent-mme-takes-ever-more-memory.md).

**How it shows.** A phone registers at 200 MMEs in turn, none of which answers, and the cancels pile up. They stay until `hss forget` names each MME.

**Cause.** A dead MME looks like one that is away and still serves the phone. A bound would have to drop a cancel that is promised, or refuse the ULRs of phones whose MME has died.

**Test.** `UpdatesTest.whatIsOwedForOnePhoneDoesNotGrowWithTheMmesThatHaveDied`, expected to fail.
