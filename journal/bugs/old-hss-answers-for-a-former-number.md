# The old HSS answered for a number that a moved subscriber had given up

**Found by** an independent tester of Diameter peers, on the real system.

**How it showed.** One range had moved here, and another was still routed. A moved subscriber was deleted, or got another number.
An SRR for its former number then succeeded, with that subscriber's IMSI and the MME that it had before the move.

**Cause.** A number that nobody has here goes to the old HSS, since it may belong to a range that has yet to move. The old HSS keeps
the records of moved ranges, as the way back needs, and its answer was passed on unread.

**Fix.** `FormerNumbers` reads the IMSI in that answer. If no route covers it, and we hold it or once did, the centre gets 5001.

**Wrong guess.** My first plan was to refuse every IMSI outside the routes, with no look-up. An SMS router answers with an IMSI that it
has made up, so that would have stopped texts to subscribers that have not moved.

**What is left.** An answer with no IMSI, such as absent, cannot be judged. It names no MME, and the centre's text expires.

**Cost.** One read at the nearest replica, only when the answer names an IMSI outside the routes.

**Test.** `RoutingTest.theOldHssIsNotBelievedAboutTheFormerNumberOfASubscriberThatHasMovedHere`, seen to fail first.
