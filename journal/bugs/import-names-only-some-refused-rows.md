# An import named only 10,000 refused rows of each request

**Found by** an independent tester of provisioning.

**How it showed.** Of 13,500 refused rows, 3,500 were only counted. A restore had the same limit, and gave up past it.

**Cause.** A bulk answer held 10,000 errors, and a request had any number of rows.

**Fix.** An answer holds 500,000, and neither an import nor a restore puts more rows than that in one request.

**What lost, and wrong guesses.** Requests of 10,000 rows would each wait for the pipeline to drain. Streaming the errors fails
with clients that read nothing until they have sent everything.

**Cost.** One more drain for each 500,000 rows, and a larger answer in the node's heap when all are refused. Neither was measured.

**Test.** `WholeRestoreTest.anImportNamesEveryRefusedRow`.
