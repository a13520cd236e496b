# An update lifted a bar, and ignored values that the file had

**Found by** an independent tester of provisioning.

**How it showed.** `hss import --update` of Open5GS documents with only keys lifted the bar and removed the address. An srsRAN row
with QCI 9 and `dynamic` kept its old QCI and address. `"msisdn": []` kept the number.

**Cause.** The readers mixed up "the file says none" and "the file does not say". Only null leaves a stored value alone.

**Fix.** A reader gives null exactly where the file has no such field. The same mistake gave a document without `slice` a profile
with no APN, which would have detached the phone: it now names no profile, with a note. A table's empty `msisdn` or
`static_addresses` cell keeps the stored value, and an update says so.

**What lost, and wrong guesses.** Letting an empty cell remove the value looked right, since an export writes none that way. But
vendors deliver key files with an empty MSISDN column, and an update with one would wipe every number of the batch.

**Cost.** An srsRAN row with QCI 9 now moves its subscriber to `default` in an update, as one with QCI 7 always moved it to
`srsran-qci7`. A new subscriber without `slice` gets `default`, and can attach.

**Test.** `MisreadFilesTest.aDocumentChangesOnlyTheFieldsThatItHas`, `srsransUsualValuesAreValuesToo` and
`anEmptyCellOfAnUpdateKeepsTheStoredValueAndSaysSo`, which all failed before.
