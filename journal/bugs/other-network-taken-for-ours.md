# An IMSI of 208/01 whose MSIN began with 5 was taken for one of 208/15

**Found by.** An independent tester of the fix for roaming bans (`roaming-ban-and-a-longer-mnc.md`), which caused it.

**How it showed.** Such a subscriber, who may not roam, was refused in its own network, and its own HSS's CLR got 5003.

**Cause.** Networks were compared as numbers, with the IMSI read at both lengths, so MNC 015 equalled MNC 15.

**Fix.** An entry of `homePlmns` must begin the IMSI digit for digit. In a realm's name a leading zero counts as padding.

**Cost.** A network whose three-digit MNC begins with 0 must be in `homePlmns` for a ban to hold in the two-digit network that begins alike.
No rule can do without that entry. With the realm `mnc010`, an IMSI that begins 001010 and a ULR from 001/01, the phone is abroad if we are 001/010. It is at home if we are 001/10
and also hold SIMs of 001/01. Nothing else in the request or the settings tells these apart.

**Test.** `HomeNetworkTest.anImsiOfAnotherNetworkIsNotOursForTheFirstDigitOfItsMsin`.
