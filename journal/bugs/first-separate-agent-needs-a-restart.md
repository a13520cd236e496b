# The steps for a site's first separate agent left out a restart

**Found by** an independent tester of the operator's tools, who followed the manual.

**How it showed.** The site's node refused the new cluster file, and said so only in its log. The new agent had no link to its own site, so it gave no vectors
in a split. A token that was revoked later still worked at the node, since each later reload was refused too.

**Cause.** A node cannot give up its agent while it runs, and a reload applies whole or not at all. The page on processes said so, but the steps did not.

**Fix.** The steps now have the restart, which the tester's control showed to be enough. The product is unchanged, so there is no new test.

**Not done.** No alarm says that a process has refused its files. That would be a new field on the links, for a case that its log already names.
