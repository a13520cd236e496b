# A flood for one subscriber got an innocent MME refused

**Found by.** A reader of the history of the fault tests, and an independent tester of overload, who showed it on real processes.

**How it showed.** One MME sent ULRs at 0.7 of the capacity, and another flooded one subscriber. The first was refused 1,065 of 5,945.
`OverloadTest` hid it: its lead-in had grown from 1 s to 5.5 s, and the assertion for the other MME had gone.

**Cause.** The limit for each subscriber began only once a gate shed, and a gate sheds only after its whole patience. By then everybody's requests were too old. Each trial lift of the limit repeated that.

**Fix.** Requests are always counted by subscriber. The limit begins as soon as a flood is seen and some request has waited longer than an overload would let it.

**What failed.** With the old least hold of 1.5 s, the first trial lift fell into the test's second second, since the limit now begins sooner. The hold is 2 s.

**Cost.** One table look-up for each request outside overloads too, which was not measured. A flooded subscriber is limited sooner, and for half a second longer.

**Test.** The hot subscriber's test in `OverloadTest`, with its former lead-in and assertion, and 30 s more.

**Later.** The holds are gone: a flood now [gets the room that is left](../window.md#what-else-changed).
