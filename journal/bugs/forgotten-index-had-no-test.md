# No test took the index of a forgotten notice through a snapshot

**Found by.** A reading of the tests.

**Fix.** The snapshot did hold it, and no code changed.

**Test.** `RegistrationsTest.aSnapshotKeepsTheLastUlaOfAForgottenNotice`, and the planted bug `snapshot-drops-forgotten-index`.
