# A refusal quoted a key that stood in the wrong field

**Found by** an independent tester of clients, a model.

**How it showed.** A key in `extraApns`, `roaming` or the `expires` of an Sh subscription came back in the 400.

**Cause.** One message printed the name of the missing item, and the other passed on the JDK's text.

**Fix.** The name goes through the filter for names of fields, and the time has a message of our own.

**Cost.** A missing item whose name could be a key is shown as `?`.

**Test.** `SubscriberWriteTest`.
