# A partner's HSS could alert our SMS centres for any number

**Found by.** The developers, who are models. It was a known issue of 0.8.0.

**How it showed.** An ALR of a German realm for a French number reached our centre.

**Cause.** Nothing tied a number to a realm.

**Fix.** None: it is open. We let a realm alert only for blocks of numbers that our centres had asked it about, and undid that, since it [refused rightful alerts](rightful-alerts-are-refused.md). A needless retry does less harm than a text that waits.

**Test.** `BorderTest.andOnlyOfItsOwnNumbers`, which is expected to fail.
