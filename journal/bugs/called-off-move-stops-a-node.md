# A move that was called off could stop its old node for good

**Fixed.** No data was seen to be lost.

**Found by** a model, as an independent tester, on real processes.

**How it showed.** A node was killed just after it had released a partition, while one other site was paused. The removal was called off, and the node was started again. At the next change of owner it stopped with status 3, and again after a restart.

**Cause.** The target had got its generation from one site alone, and then dropped its replica. The old replica took part again and ended the move, with the owner's help.
Two followers do not talk, so it heard of that generation only later. With no move under way, it took it for a second process.

**Fix.** A replica that may have been released adds one to its generation once the move is called off and its siblings say that they lack the partition, and ends the move only when both other sites have answered that.
If one knows a later generation, the move is still in the log, so the replica is dropped and rebuilt. A request that arrives after the answer names the former generation, and is refused.

**What failed.** The first fix kept the generation, and asked each site twice, a round trip apart. A request that a link held for longer still stopped the node.
A wholly new generation fails on paper: it can outrank a successor that has meanwhile acknowledged entries. One more in the random half stays below every successor.
At first the replica did so whenever no sibling had the partition, which is also true just after a release. An independent tester found that the target then had to start again, and that a site's death meanwhile left no owner.

**Cost.** One flush. If a move is called off after the release while another site is down, the old replica takes part in the log, but its site's requests go to the other until the third is back.

**Tests.** `SickTargetTest.aGenerationThatOneSiteGaveToACalledOffMoveStopsNoNode`, `aReleaseThatIsSlowToArriveStillHolds` and `norDoesARequestOfItsTargetThatArrivesAfterTheMoveHasEnded`.
