# An export held one number twice, and did not say so

**Found by** a reading of the code, and then shown with a backup that the test wrote.

**How it showed.** `hss export --backup` wrote two subscribers with one number, and printed only its count. A restore of the same backup names them.

**Cause.** Partitions are read at different times, so a number that moves meanwhile is read at both holders. An export from the cluster reads in the same way.

**Fix.** Both kinds of export name the number and its second row, in the formats that hold numbers. The rows stay as they were read: dropping the number from the first would take a second pass,
and an export from the cluster cannot tell which read was the later.

**Cost.** An export no longer runs in constant memory. It keeps one map entry for each block of 64 numbers that is in use.

**Test.** `WholeRestoreTest.anExportNamesANumberThatItHoldsTwice`, seen to fail first.
