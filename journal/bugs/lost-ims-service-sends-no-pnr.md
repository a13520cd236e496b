# Subscribed servers did not hear that a subscriber had lost the IMS

**Found by.** An independent tester of Cx and Sh, a model, which compared what each peer held with what was stored.

**How it showed.** After a profile lost its IMS service, UDRs got 5001, but servers kept their documents and subscriptions.

**Cause.** Only the loss of the number or of the subscriber ended subscriptions. The sweep also stopped at the last row that an S-CSCF had had.

**Fix.** From level 8, a write or a sweep that finds the service gone ends them with their closing PNRs. The documents stay, so a wrong edit of a profile loses none.

**Test.** `RepositoryTest.aServerHearsThatItsSubscriberHasLostTheIms` failed without the fix.

**Cost.** Servers must subscribe again when the service returns. Where Sh has subscriptions, a sweep gives every subscriber a row in the IMS's table.
