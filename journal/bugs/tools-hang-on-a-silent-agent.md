# Commands waited for ever on a silent agent

**Found by** an independent tester of backups, a model.

**How it showed.** With their site paused, `hss backup`, `hss restore` and `hss audit` still waited after two minutes.

**Cause.** Calls that may take any time had no limit, and nor had the body of any answer.

**Fix.** While a call waits, the client probes `/healthz`, and ends its calls after 60 s of silence. TCP keep-alives find a connection that only its host has forgotten.

**What lost, and wrong guesses.** A plain limit would end a healthy import of a catalogue, which is silent for minutes.

**Cost.** One probe every 15 s during a long call.

**Test.** `AdminClientTest.callsWithoutALimitEndWhenTheirAgentFallsSilent`.

**A regression.** A later fix had a restore repeat its refused calls while the agent is alive. That probe waited for another minute, as a rerun of the tester's script showed. It now waits 10 s, and `AdminClientTest` holds that.
