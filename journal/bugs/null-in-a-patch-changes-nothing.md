# `PATCH {"msisdn": null}` got 200 and changed nothing

**Found by** an independent tester, as a lead.

**Cause.** A null and an absent field were read alike. In a JSON merge patch (RFC 7396) a null removes the field, while many clients write null for a field that they mean to leave.

**Fix.** A PATCH, and a bulk row under `merge`, refuse a null and say what to send. Taking it as "remove" would have cleared numbers and lifted bars for the second kind of client.

**Cost.** Such clients must leave their nulls out. A `merge` row is parsed twice; that was not measured.

**Test.** `WritesTest.aNullInAChangeOfSomeFieldsIsRefused`.
