# Encrypted keys with no mark are stored as keys

**Open: no fix is possible from the file.** Found by the authors of the importer.

A key is 16 random bytes, and so is its ciphertext. A file that has no heading, comment or column about encryption therefore gives the
importer nothing to go on. Only outside knowledge can tell: `--known-card` proves the keys against one card, and refuses such a file.

Requiring a known card for every import would close it. It would also refuse every clear file for which the operator has none, and every
script that follows the manual. The stored keys authenticate no SIM, so the fault shows at the first attach, and `--update` mends it.

**Test.** `MisreadFilesTest.encryptedKeysWithNoMarkAreRefused`, expected to fail.
