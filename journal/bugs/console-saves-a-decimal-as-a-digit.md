# The console saved a spreadsheet's ".0" as a digit

**Fixed.**

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The number `447700900125.0` was saved as 4477009001250.

**Cause.** The console drops the dots that people write into numbers.

**Fix.** A lone dot before one or two closing zeros stays, so the API refuses the number.

**Test.** `ConsoleTest.aSpreadsheetsDecimalIsNoFurtherDigit`.
