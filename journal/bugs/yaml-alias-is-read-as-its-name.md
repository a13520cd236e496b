# A YAML alias was read as its name

**Fixed.**

**Found by** an independent tester of the operator's tools, as a lead. A test of the parser then showed it. It was not run on real processes.

**How it showed.** `name: *a` was read as the text `a`. So `host: *x` would name the host `x`, with no error.

**Cause.** Jackson's YAML parser resolves no alias, and gives its name as a string.

**Fix.** An alias is refused, with its line. Resolving them would be a new feature, which the commands that edit these files would have to learn too.

**Cost.** A file with an alias, which never meant what it said, now stops the start.

**Test.** A case of `ClusterConfigTest.aMistakeIsNamedWithItsLine`. It failed without the fix.
