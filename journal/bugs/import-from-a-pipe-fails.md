# An import from a pipe failed after its dry run had passed

**Found by** a tester, which was a model, with `hss import <(gpg -d cards.csv.gpg)`. It stored nothing, and said that a file under `/dev/fd` did not exist.

**Cause.** The note for `--resume` had to lie beside the input. A file in a read-only folder failed in the same way.

**Fix.** Such an import keeps no note, unless `--progress-file` names one. A lost note only costs time, so it is no reason to refuse. `--resume` without a note is refused, in a dry run too.

**Test.** `ProvisioningTest.anImportReadsAPipe` in the system tests.
