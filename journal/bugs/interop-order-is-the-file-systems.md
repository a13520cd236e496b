# An interop test failed by the order of the classes

**Found by** a run of the suite, in which `ShTest.theServingMmeIsAskedAtWhicheverSiteItIs` got "unknown" for a phone that had never attached.

**Cause.** The classes share one lab. An earlier class had sent a Reset and not finished it, so every new SIM counted as perhaps attached, which Sh now rightly says. The classes ran in the file system's order, which differs between checkouts.

**Fix.** Each class begins with no Reset under way, and the order is alphabetical. No assertion changed.
