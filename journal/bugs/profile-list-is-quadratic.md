# The list of profiles took quadratic time, and every import waited for it

**Found by** an independent tester of provisioning, on real processes.

**How it showed.** With 250 profiles on 256 partitions, the list and an import of one card each took about a minute.

**Cause.** Each distinct copy was compared with every copy of every profile.

**Fix.** One pass counts the copies that equal the first of their name. The tester's case then took 0.1 s.

**What remains.** Every partition still sends all its profiles, up to 200,000 bytes each.

**Test.** `ProfileListTest` counts how often each copy is read. It fails if each profile is counted in a pass of its own.
