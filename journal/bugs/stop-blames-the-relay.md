# A planned stop marked a healthy relay as failed

**Found by.** An independent tester of the fix for cancels behind relays, which caused it.

**How it showed.** After a SIGTERM under load, about 30 cancels went to a relay of another region, and their phones were refused for 12 s.

**Cause.** A copy that could not be written counted as the relay's failure, also when we were closing that connection ourselves. The mark stood for all the relay's connections, and one whose own
last news was a success never cleared it.

**Fix.** Only the allow list or a missing application makes an unwritten copy count. A success is reported again each second.

**Cost.** One small message a second to each shard, for each host that answers through a relay.

**Tests.** `RelayEvidenceTest.ourOwnStopIsNotARelaysFailure` and `theShardsHearOfASuccessAgainEverySecond`.
