# On a lossy link, a ULR yields to an earlier one (open)

**Found by.** The full audit, once in `lossy_links`.

**How it showed.** Two MMEs sent ULRs for one phone to one site, 79 ms apart. The first took 0.96 s. The second got 3002 after 0.62 s, and had taken effect.

**Cause.** A ULR that is half a second old yields to every registration that was committed since it arrived. That includes an older ULR that the same stall held up.
By inference, the agent had given up on its own node, and it was the repeat that yielded. The first attempt, which was waiting for a cancel's answer, then went through. In the simulator, a stall of 0.55 s refuses the second ULR in 7 tellings of 12.

**Not tried.** The log does not say when a registration's ULR arrived, and clocks bound that only to a round trip. Yielding only to what came after the half second would serve both, but would let an older ULR
replace a newer one in cases that are now refused. A replica that proposed both could tell their order, as it does for a PUR. That would not help a repeat at another site, which was the audit's case.

**Test.** `StalledUlrsTest.theLaterOneIsServed`, expected to fail.

**State.** Open. The refusal protects a right answer, and the phone's next ULR succeeds.
