# An AMF's subscription is confirmed, and not stored

**Found by** a model that read the code.

**How it showed.** An AMF that was not the registered one got the same 201 for its subscription as the registered one, and then no notice.

**Cause.** A subscription lasts as long as its registration, and this one had none. An error would have made the AMF reject the phone for good.

**Fix.** The answer has `expires`, with the present time. That is how TS 29.503 confirms how long a subscription lasts.

**Rejected.** No answer at all, as for a late write. An AMF that subscribes before it registers could then never serve a phone. As it is, that one has its phone register again at the first change.

**Test.** `SdmTest.anAmfThatIsNotTheRegisteredOneIsToldThatItsSubscriptionIsOver`. No real AMF has been tried against it.
