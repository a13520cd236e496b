# Files from an earlier repair make a waiver say that a sound node lost data

**Gone**, with its test: [every waiver](waiver-beside-a-lost-disk.md) now needs `--accept-loss`, and none looks at those files.

**Found by** an independent tester who recorded clients' requests under faults, on real processes.

**How it showed.** A node had repaired a flipped bit, or dropped a replica, and all sites served. Later another site died and this node rebooted. The waiver was refused until it was given `--accept-loss`.

**Cause.** [The check for a lost disk](waiver-beside-a-lost-disk.md) takes any `aside-` file for a present loss, and those stay until their room is needed.

**Why it stayed.** The files are the only sign of damage in a last segment that outlasts a second restart. Telling an old set from a new one needs a further record on disk, and a mistake in that would let a waiver lose changes
with no warning. The refusal and the runbook now name this cause.
