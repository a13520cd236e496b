# An import keeps only the first of a subscriber's numbers

**Open, and not tried.** Found by the authors of the importer.

A subscriber's row has room for one MSISDN, and a profile none for PDN gateways, PCC rules or further slices. An import names each such
loss by its line, and the source file is untouched. Texts to the second number get 5001.

Storing them takes a wider row, a second claim in the number directory and new fields in the API. That is a feature.

**Test.** `MisreadFilesTest.aSecondNumberIsKept`, expected to fail.
