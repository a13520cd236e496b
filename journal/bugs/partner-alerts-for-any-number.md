# A partner's HSS could alert our SMS centres for any number

**Found by.** The developers, who are models. It was a known issue of 0.8.0.

**How it showed.** An ALR of a German realm for a French number reached our centre.

**Cause.** Nothing tied a number to a realm.

**What failed.** We let a realm alert only for blocks of numbers that our centres had asked it about, and undid that, since it [refused rightful alerts](rightful-alerts-are-refused.md).

**Fix.** From level 8, each number in an ALR needs [the country code of the partner's networks](../partners-rights-from-settings.md), or a prefix in its route's `numbers`. A reviewing model noticed that this refused the dummy MSISDN of a subscriber without a number, which now passes.

**Test.** `BorderTest.andOnlyOfItsOwnNumbers` failed without the fix. `aRouteSaysWhichNumbersAreItsPartners` has the settings.

**Cost.** A partner whose country no name or setting gives gets 5003 until its route has `plmns` or `numbers`. A partner can still alert for any number with its country code, unless `numbers` narrows that.
