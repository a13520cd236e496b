# A restore's dry run did not show that Sh data would be replaced

**Found by** a reader of the journal, a model.

**How it showed.** It counted a subscriber as unchanged whose documents the restore would delete.

**Cause.** It compared only the provisioned fields.

**Fix.** The agent also compares documents, subscriptions and the STN-SR.

**Cost.** A dry run reads each subscriber twice.

**Test.** `WholeRestoreTest.aDryRunNamesTheShDataThatWouldBeLost`.
