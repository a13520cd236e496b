# `hss init` handed a retired master key out again

**Found by** an independent tester of the operator's tools.

**How it showed.** When every node's `host` changed at once, all hosts got the retired key back, second in their list.

**Cause.** A new process file copies its keys from one that exists. Only the new members were searched, none of which had a file, so every key in `authority/` was taken.

**Fix.** The former members are searched too, as they were for tokens. It costs nothing.

**Test.** `DeploymentTest.noRetiredMasterKeyReturnsWhenEveryHostChanges`.
