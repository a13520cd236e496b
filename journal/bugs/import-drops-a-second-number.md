# An import dropped a second number, and exited 0

**Found by** the models that wrote the importer.

**How it showed.** A row with two numbers counted as added, and texts to the second got 5001. A note said so for the first 10 such rows. The rest were only counted,
as were rows that lost a PDN gateway or a PCC rule.

**Cause.** A subscriber has room for one MSISDN, and the importer guessed which should stay.

**Fix.** Such a row is refused by its line, and the import exits 1. So every number of a row that counts as added is stored. One number that is written twice counts as one.

Every other note now names all its rows. A run of rows with one note takes two lines, so a file in which each row lacks a field does not flood the terminal.

Storing both numbers was not tried. It takes a wider row, a second claim in the directory, and new fields in the API and in backups, which is a feature.
Refusing PCC rules or further slices too would stop most Open5GS exports for data that S6a does not carry. They and the gateways stay notes.

**Cost.** The operator must choose a number for each such row. A file whose noted rows are scattered prints a line for each.

**Test.** `MisreadFilesTest.aSecondNumberIsNotDropped`, `Open5gsTest.aDocumentWithASecondNumberIsRefused` and `NotesTest`.
