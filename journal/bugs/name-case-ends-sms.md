# A change in the case of an MME's name ended its SMS registrations

**Found by.** An independent tester of cancels and SMS routing.

**How it showed.** `MME2` reconnected as `mme2`. Each of its ULRs without SMS AVPs then ended the registration for SMS: 50 of 50 attached
phones were reported absent.

**Cause.** The catalogue of MMEs keeps the first spelling that it saw, and `SmsRegistrations.outlasts` compared that with the ULR's, byte
for byte.

**Fix.** It compares the hosts' keys, which ignore case, as the rest of the state does. Entries before format 6 are replayed by the old
rule.

**Cost.** None.

**Test.** `RegistrationsTest.theCaseOfAnMmesNameDoesNotEndItsRegistrationForSms`.
