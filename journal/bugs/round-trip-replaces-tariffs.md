# An Open5GS round trip took subscribers off their profile

**Found by** an independent tester of provisioning, a model.

**How it showed.** After `import --update` of an unedited export, own APNs and rates were built into new profiles, and a SIM in stock had a profile without APNs.

**Cause.** The export wrote the subscriber's resolved plan, and the import compared the row with the bare profile.

**Fix.** The import compares with what the export writes. A row that differs is refused if the new profile would take in own fields, or lose the APNs of a SIM that is not active.

**Cost.** Such an edited row needs `--profile`, or a CSV file. Each 10,000 rows read the whole catalogue, and not just the profiles.

**Test.** `RoundTripTest`. Its first runs hung: the played node did not answer the call that dates a write. It has no SIM in the middle of a swap, since a write to one first ends the swap.
