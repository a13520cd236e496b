# A hung key service starved every node's watchdog

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** While a new key command waited for its service, no node sent `WATCHDOG=1` for 30 s, which is when systemd kills it. SIGTERM waited too.

**Cause.** One thread fed the watchdog, took the signals and read the configuration.

**Fix.** A reload is read on a thread of its own. The main thread applies it when it is there.

**Test.** `AgentProcessTest.aReloadThatHangsHoldsNoStopUp` failed without the fix.
