# A process that refused its files raised no alarm

**Found by** an independent tester of upgrades, a model.

**How it showed.** A node refused every changed file, and kept its old peers and tokens. `hss status` exited 0.

**Cause.** Only the process's log said so.

**Fix.** A node shows it in its counters. A separate agent shows it in its own status, and tells the nodes in its heartbeat, in a field that 0.8.0 skips. So every agent raises `RELOAD_REFUSED`.

**Test.** `AgentProcessTest.aRefusedReloadRaisesAnAlarmUntilTheFilesAreMended`.
