# During a walk, one other MME spoiled a held vector

**Found by.** An independent tester of sequence numbers.

**How it showed.** One MME held two vectors of a walk. Another took the next step, and the card then refused them.

**Cause.** All MMEs share IND 30, and each step gave as many vectors as were asked for.

**Fix.** Only the last step, after which no MME needs that IND, gives more than one vector of each kind.

**What failed.** On paper, keeping the full count. Spare vectors on the MME's own IND are too far ahead for the card, and using IND 31 as well covers only one other MME.

**Cost.** In those steps an MME gets fewer vectors than it asked for, which the manual had not allowed. Only a card that is over 1.5 times Δ behind meets such a step. The simulator, the load and the audit
accept a short answer only if it is exactly one vector on IND 30.

**Test.** `CardTrapsTest.noStepOfAWalkSpoilsAHeldVector`.

**The full count cannot come back, by this proof.** Three MMEs each take a step for a card that is far behind, and each holds spare vectors. Every spare must be within Δ of the card, and so far below the sites' windows.

- On a site's IND, such a SEQ may have been issued already, to the IMSI's earlier card or in an answer that the card refused. Lanes keep no record of single SEQs, and must not repeat one.
- That leaves IND 30 and 31, so two of the MMEs share one. Whichever uses its higher spare first spoils the other's.
- Making each spare the next step does not help: the steps of two MMEs then interleave on one IND.

So the full count means a repeated SQN or a refused vector. Before the fix it meant the refused vector, so the earlier promise itself gave a wrong answer: in the case above, the card refused two vectors that an MME had been given and used in order. A short answer is the only one that breaks neither half of the first promise.
