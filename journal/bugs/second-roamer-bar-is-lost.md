# Of a roamer's two bars, 5G got only one

**Found by** a tester, which was a model. With `roamer-home-apns` and `roamer-visited-apns`, the AMF got the first, and was told that local breakout is allowed.

**Cause.** `odbPacketServices` is one value, where S6a has a bit for each bar.

**Fix.** The bar on visited gateways also clears `lboRoamingAllowed`, so with both bars no way is left. `ALL_PACKET_SERVICES` would say it too, but would bar the phone at home wherever an AMF keeps the data across a border.

**Test.** `SdmTest.eachBarOfARoamerArrives`.
