# In the simulator, a forget in doubt excused a whole partition

**Found by.** A reader of the tests' history, a model.

**Cause.** A `forget` that ends in doubt gives no count, so the checker took the count as endless. Every earlier registration of that peer
in the partition was excused, even if the phone moved long after the command.

**Fix.** Each excuse now needs a call on that subscriber, by someone other than the peer, that was not refused and can have taken effect
between the peer's registration and the command's end. That rests on the callers' own record. A command that was answered is held to its
count as well.

**Cost.** None to the product.

**Test.** `ForgottenNoticesTest`.
