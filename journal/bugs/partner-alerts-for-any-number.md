# A partner's HSS could alert our SMS centres for any number

**Found by.** The developers, who are models. It was a known issue of 0.8.0.

**How it showed.** An ALR of a German realm for a French number reached our centre.

**Cause.** Nothing tied a number to a realm.

**Fix.** A realm may alert for a number only if our centres have asked that realm about one with the same first five digits.

**Cost.** `BorderTest.andOnlyOfItsOwnNumbers`.

**Test.** It needs level 8. An alert is refused if the centre asked by a way that avoids us, or before all agents restarted together. The centre then retries on its own timer.
