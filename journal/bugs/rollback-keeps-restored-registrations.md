# A rollback kept the registrations that a restore had given back

**Found by** an independent tester of upgrades, a model.

**How it showed.** When the range returned, SRRs named the MME of the backup, though the phones had moved through the old HSS.

**Cause.** The rollback looked only for registrations that a ULR had made.

**Fix.** From level 8 on, it drops any MME of the row.

**Cost.** None.

**Test.** `RollbacksTest.aRegistrationThatARestoreGaveBackIsDroppedToo`.
