# A bug in a notice's timeout set other subscribers aside

**What happened.** It was known from the design, and an expected failure showed it. Up to 16 innocent subscribers were set aside, and then their partition halted.

**Cause.** A copy whose time is up ends inside whichever entry comes next. The verdict named that entry's subscriber, and the next entry came to the same copy.

| Option | Verdict |
|---|---|
| End copies only in an entry of their own | It changes when every timeout happens, and still needs a rule for the copy that throws. |
| Let timeouts rest, as sweeps do | The ring of live copies would grow without bound behind the first. |
| **The verdict names the subscriber of the copy** | Chosen. The halted replica knows it. From then on that subscriber's copies end without their rules, and stay owed. |

The entry that was hit is passed over, since it could throw again. No site has applied it, and its sender was told that its fate is unknown.

**Test.** `PoisonTest.aBugInTheTimeoutOfANoticeSetsNoOtherSubscriberAside`, which was expected to fail.
