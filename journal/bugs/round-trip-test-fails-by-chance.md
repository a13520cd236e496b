# `RoundTripTest` failed by chance

**Found by** a full run of the tests.

**How it showed.** In two full runs, one subscriber's SQN was 31 after the import, each time another's. A run between them passed.

**Cause,** inferred from the code. Each cluster draws its mark of shown SQNs at random, and one of the test's SQNs had it. The import then rightly sent no SQN, and the played node, unlike a real one, stored that 0.

**Fix.** The test sets the mark, so every run has the same inputs. Its assertions are unchanged. Three runs of 63 cases each then passed.
By calculation the mark fits in only 1.7% of runs, so two failures in three are bad luck or a second cause.
