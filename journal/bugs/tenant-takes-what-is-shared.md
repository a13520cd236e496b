# A tenant could take any number, profile or address

**Found by** a reader of the manual, a model.

**How it showed.** One MVNO's token gave its subscriber a free number of another's range, or a company's private APN, and listed everybody's profiles.

**Cause.** A token said only which IMSIs were the tenant's.

**Fix.** A tenant's token has grants, and none by default. The one place where a subscriber's write is checked compares each value that is new with them. A swap needs no check, since both SIMs are the tenant's and it adds no value.
Tokens of 0.8.0, and those made before finalizing, have all grants and keep their bytes, so that a rollback reads them and no tenant stops in an upgrade.

**What failed.** We compared addresses without their APN, so a tester copied a held one to another APN (`GrantsTest`).

**What we weighed.** Grants in the cluster file would have needed no format. But 0.8.0 refuses an unknown setting, and agents' files can differ.

**Test.** `RightsTest.aTenantGivesOnlyWhatIsGrantedToIt`.
