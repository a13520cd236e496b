# A CSV import took the names of agreements for true and false

**Found by** an independent tester of provisioning, a model.

**How it showed.** After an export and `import --update`, a subscriber on the agreement `1` could roam everywhere, and those on `0` and `NO` nowhere.

**Cause.** The column `roaming` took six words for flags, and the catalogue forbids only two of them as names.

**Fix.** The column reads a cell as the API does. We did not let the catalogue decide: an import that ran before its agreements were loaded would open roaming again.

**Cost.** A file with `yes`, `no`, `1` or `0` for a flag there has those rows refused, unless such an agreement exists. A note says what to write.

**Test.** `RoundTripTest`, which exports and imports seeded subscribers in every format.
