# A stop refused the routed requests that were under way

**Found by.** An independent tester of Diameter peers and reloads.

**How it showed.** At SIGTERM, the routed SRRs of the last 60 ms got 3002.

**Cause.** All peers got their DPR at once, the routes' targets included.

**Fix.** Those get it once every thread's other connections have closed.

**Cost.** A stop can take up to 3 s longer. A request of the old HSS for an MME that has had its DPR still gets 3002.

**Test.** `RoutedGuardsTest.aStopLeavesTheOtherHssUntilItsLastRequestsAreAnswered`.
