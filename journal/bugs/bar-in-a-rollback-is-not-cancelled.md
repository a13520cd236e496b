# A bar from before a rollback cancelled nobody when the range moved here again

**Found by.** An independent tester of migrations. No release had the cancel that it lacked.

**How it showed.** A registered phone was barred here, its range went back, and it attached at the old HSS. When the range moved here again, the Reset sent no CLR, though the bar still held.

**Cause.** A Reset cancels only the rows that were marked when they were cut off with no registration. This one had a registration then, and lost it later.

**Fix.** A row that is barred or deleted when it leaves gets the same mark.

**Cost.** At the range's next Reset, one CLR to each MME for each subscriber that is still barred or deleted.

**Test.** `DeparturesTest.aBarFromBeforeItWentBackCancelsThePhoneWhenItsRangeReturns`.
