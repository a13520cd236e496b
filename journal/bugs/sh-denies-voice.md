# Sh denies voice to a phone that no MME of ours has

**Found by** two testers, which were models, on real processes. The case of a restore came from reading.

**How it showed.** T-ADS said "not supported" for a phone on 5G, which sends its calls to the circuit network. For a phone whose IMSI was routed to the old HSS it said the same and "detached", or asked the phone's former MME.

**Cause.** Having no MME counted as knowing that the phone is nowhere.

**Fix.** The answer is "unknown" and "not provided" if an AMF has the phone, if its registration may have been lost, or if its IMSI is routed away. An MME's yes still counts.

**Rejected.** Storing the AMF's `imsVoPs` would give a yes, but is a new feature. Refusing a routed IMSI, as SLh does, would also refuse its repository data, which is ours.

**Test.** `TadsTest`, and `AmfsTest.shKnowsThatAPhoneWithoutAnMmeMayBeAtAnAmf`.
