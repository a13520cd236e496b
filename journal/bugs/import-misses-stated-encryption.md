# An import stored keys that the file called encrypted

**Found by** an independent tester of provisioning.

**How it showed.** Ciphertexts were stored as keys under `AES-128 encrypted keys - exported 14:00`, `Authentication key and PIN
are AES encrypted`, `Ki must be decrypted`, and a heading with a batch number of twelve digits. The other way round,
`NO_ENCRYPTION` was refused as a sign.

**Cause.** Each exemption was wider than its purpose. Any words before a `0` passed as a setting, any word after `de` as a denial,
and any line with twelve digits as a card.

**Fix.** The exemptions list what they allow. A setting's name, and a longer word for none, consist only of a setting's words.
`decrypt` is a sign. Only a line with a key and more is a card. Three leads of the same kind are closed too: a comment that names
TUAK, a clear batch below an encrypted one, and `Quantity: 1,000`.

**What lost, and wrong guesses.** Checking comments for the algorithm would have refused srsRAN's stock file, whose comment lists
XOR as a choice. That phrase is exempt. Telling "decrypted keys" from "must be decrypted" needs a list of forbidden words, and the
next phrasing would escape it.

**Cost.** A heading such as `Decrypted keys` must be removed by hand. With a transport key, a repeated header stops the import
unless it names its keys as encrypted.

**Test.** `MisreadFilesTest.statedEncryptionStopsTheImport`, `aLongerWordForNoneIsNoSign`, `aCommentMayNameAnotherAlgorithm` and
`aClearBatchBelowAnEncryptedOneIsNotDecrypted`. Each failed before.
