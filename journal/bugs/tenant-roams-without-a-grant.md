# A tenant opened all roaming without a grant

**Found by** an independent tester of rights and the border, a model, on real processes.

**How it showed.** With one agreement granted, another got 403, but `"roaming": true` got 200. The phone then registered in any network.

**Cause.** Grants were checked for the items that a subscriber names, and `true` names none.

**Fix.** It needs `agreement:*`. `false` still needs nothing.

**Test.** `RightsTest.aTenantGivesOnlyWhatIsGrantedToIt` failed for that row without the fix.
