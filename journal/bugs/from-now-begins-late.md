# `--from-now` skipped the changes made while its agent was paused

**Found by** an independent tester of clients, a model.

**How it showed.** The command began while its agent stood still for 7 s. Three bars of that time were never printed.

**Cause.** "Now" is the moment at which the agent reads. An earlier fix looked at the time only after an agent had failed, and not when it answered late.

**Fix.** The command looks at the time until it has a cursor. After 2 s it takes the whole state. The former second was too short for a first answer.

**Cost.** A reader that starts on a starved machine gets the whole state.

**Test.** `ChangesCommandTest.aNowThatBeginsLateIsNotTaken`.
