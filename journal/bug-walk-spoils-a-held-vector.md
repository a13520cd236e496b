# During a walk, one other MME spoiled a held vector

**Found by.** An independent tester of sequence numbers.

**How it showed.** One MME held two vectors of a walk. Another took the next step, and the card then refused them.

**Cause.** All MMEs share IND 30, and each step gave as many vectors as were asked for.

**Fix.** Only the last step, after which no MME needs that IND, gives more than one vector of each kind.

**What failed.** On paper, keeping the full count. Spare vectors on the MME's own IND are too far ahead for the card, and using IND 31 as well covers only one other MME.

**Cost.** In those steps an MME gets fewer vectors than it asked for. Freshness comes first. The simulator, the load and the audit
accept a short answer only if it is exactly one vector on IND 30.

**Test.** `CardTrapsTest.noStepOfAWalkSpoilsAHeldVector`.
