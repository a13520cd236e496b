# A write with an AMF's radio made the sites differ during an upgrade

**Found by** a tester, which was a model, on a lab that was half upgraded from 0.9.0. It came with [the fix of the radio](amf-registration-shows-a-false-radio.md), and was never released.

**How it showed.** A PUT with `ims.servingNodes[].ratType` got 200 from an upgraded agent. That site then became the odd one out.

**Cause.** The radio shares a byte with the mark of a purge, so 0.9.0 read it as that mark. The UDM and the restore asked for level 10 first, and the API's write did not.

**Fix.** `Subscriber.level` names level 10 for such a record, so every way of writing it is refused until the upgrade is finalized.

**Test.** `SubscriberTest.aRadioOrADoubtNeedsLevel10`.
