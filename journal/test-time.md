# The time that the tests take

## Problem

`mvn verify` took about 18 minutes, mostly in labs that started one after another. The goal was 5 minutes on 32 cores and 12 on two.

## What was tried

These times are from 18 shared cores at a load average of 30 to 70, so only large differences mean anything.

| Change | Effect |
|---|---|
| Modules in parallel, and nothing else | 16.7 minutes. A module waits for the tests of those that it needs, and the process tests were one long chain. |
| An extension that starts a module once those before it are packaged | Our registry did not have it. So the slow tests must be in modules that nothing needs, or be quick. |
| `LoadTest` no longer waits a minute for cancels that a planted bug never sends | From 74 s to 16 s, on the chain to every process test |
| Test classes in several JVMs; labs with the quick compiler, a small heap and no warm-up | With the row above, 6.1 minutes, though six tests failed early in that run |
| Old data folders go into a lab that has never run, so 6 starts in place of 12 | `EarlierReleaseTest` from 299 s to 127 s, with the quick labs |
| `hss` reads only the subcommand that is named | `CommandLineTest` from 145 s to 64 s and 71 s. Users gain this too. |
| The chaos campaign on a lab of its own | The longest class from 226 s to 157 s, and the whole to 5.6 minutes |
| A class-data archive | 1.2 s of CPU for `hss --version` against 1.5 s. Not worth a file to keep fresh. |

Old folders are not opened in-process. That would be quicker still, but the test also serves traffic from them and audits them.

## What it found

- Labs chose ports at random, and a lab that is starting or down holds none. They now take ranges in turn, through one locked file.
- Under a load average of 90 the warm-up made no attach at all. Its scratch cluster had refused all 4,000 subscribers as busy, and
  each refusal was counted as stored. A node on a busy host could have started cold in the same way.

## Two cores

On two cores the suite still took 21 minutes. We sampled the CPU time of every process that a run started, on a crowded machine.

| Who | CPU seconds of 1,960 |
|---|---|
| 71 nodes and agents, of which 5 s each is the start, and 0.08 s a second is idling | 830 |
| The simulator's tests | 285 |
| `hss` commands and the labs' WAN | 350 |
| 45 compilers, since Maven on Java 17 forks one for each compilation, and Maven itself | 200 |
| All other tests | 295 |

That run lacks the interop lab, which `-DforkCount=2` had broken. We had guessed that the sweeps were the most. It is the starts, and that everything ran in turn, with one core idle while a lab waited.

| Change | Effect |
|---|---|
| One module for each core, not for every two | The unit tests keep both cores about 85% busy. The interop lab runs beside the others. |
| The quick JIT for Maven and the compilers | A build from 370 CPU seconds to about 150 on the crowded machine. It takes 107 on two quiet cores. |
| Commands in the test's JVM, `lab up` too | `CommandLineTest` from 51 CPU seconds to about 20, and about 90 fewer in the labs' tests |
| No huge pages and a later JIT in the tests' labs | A node's start from 5.8 to about 5. Single runs differ by as much. |
| The optimising compiler for `core/raft` | Its tests from 52 to 36, though the second figure is from quieter cores |
| A class-data archive for the labs' processes | A node's start from 5.8 to 4.4. It needs a training run and a dump (18 s), and jars, which `mvn test` lacks. About 50 s of wall time in all, so not built. |
| Keeping Netty from loading Bouncy Castle to read a key | Under a second of each start. Not built. |
| Two JVMs for the process tests on two cores | Not tried: a chaos campaign would share two cores with two other labs, and checks that time a split would then test the scheduler. |

On an idle virtual machine with two cores, `mvn clean verify` then took 16 min 29 s. About 330 s of that was the timeouts of nine tests, which a bug of that hour failed.
The machine had no Erlang or Chromium. The console's tests add 72 s on two cores. So we expect about 11 minutes without the outside programs and 13 with them.

With that bug mended, another two-core machine took 14 min 12 s, again without Erlang. So the estimate was too low, and the goal of 12 is missed. Sixteen cores took 4 min 6 s.
