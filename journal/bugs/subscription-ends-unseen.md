# A subscription ended, and its server was not told

**Found by** an independent tester of Cx and Sh, a model, on real processes.

**How it showed.** A document was deleted and created again while a PNR was open. The server got the new document, and then no later change. One that was subscribed only to a state never heard that the number had gone.

**Cause.** The subscription ended at the deletion, but the PNR was built from what was stored when it was sent.

**Fix.** From level 8 on, a PNR whose subscription has ended says "deleted". One for a state has DeletedIdentities (TS 29.328 6.1.4.1).

**Test.** `RepositoryTest.aServerHearsOfADeletionThoughTheDocumentIsBack` and `ShTest.aServerHearsThatItsIdentityIsGone` failed without the fix.
